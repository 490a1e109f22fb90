// The record: all that the driver and the checker have in common.
//
// A run is a series of rounds on one database. Each ends with every process killed, or with a power cut.
// The record folder holds text files with one event a line; a last line without its newline is ignored.
// Times are nanoseconds of the monotonic clock. A key is (table << 32 | number), and a value is a digest.
//
// dump-N                   the database just before round N
//   position P | reopen NANOS | file_bytes BYTES | row KEY VALUE | receipt ATTEMPT | unreadable MESSAGE
// round-N/faults           what the supervisor did
//   setup NAME GEOMETRY PROCESSES
//   stop TIME PROCESS STEP | resume TIME PROCESS | kill TIME PROCESS STEP | kill_all TIME
//   crash TIME PROCESS STATUS    a death that nobody asked for
//   lag FROM TO                  the supervisor itself could not run
//   end TIME                     absent if the power was cut
// round-N/audits           "audit" for each reopening begun; repeated if the power was cut during one
// round-N/client-C-LIFE    one client, from a start of its process to its death
//   call TIME KIND, and then: return TIME | fail TIME CODE MESSAGE
//   handle OPENED TIMEOUT        the handle that later calls use
//   holds TIME | keeps           the call sets pages aside; it could not let go of them
//   awaits TIME                  a compaction begins to wait for such pages
//   attempt ID POSITION          a snapshot, or one run of a transaction's body
//   read FIRST LAST (KEY VALUE)* every row from FIRST to LAST, both included
//   put KEY VALUE BEFORE | clear FIRST LAST | add KEY AMOUNT
//   echo KEY VALUE               a read of the attempt's own write
//   sent                         written before the commit is asked for
//   ordered POSITION | durable ATTEMPT TIME
//   log BACKLOG CAP RESETS TAKEOVERS
//
// Three habits of the clients let the checker place a commit whose client died before learning its position:
// each transaction writes a receipt; a shared key is written only after it is read, and to a value never
// used before; and each client adds to its own byte of a counter.
#pragma once

#include <cstdint>

namespace torture {

using Key = uint64_t;
using Value = uint64_t;
using Nanos = int64_t;

inline constexpr Nanos millisecond = 1'000'000;
inline constexpr Nanos second = 1000 * millisecond;

inline constexpr Nanos compaction_wait = 100 * millisecond;

inline constexpr Value absent = 0;  // a put of this erases
inline constexpr Value unread = 1;  // BEFORE of a blind write

inline constexpr uint32_t shared_table = 0;
inline constexpr uint32_t owned_table = 1;  // each client writes its own block of keys; anyone reads
inline constexpr uint32_t counter_table = 2;
inline constexpr uint32_t first_bulk_table = 3;  // one for each client

inline constexpr uint32_t owned_keys_per_client = 1024;
inline constexpr uint32_t clients_per_process = 2;
inline constexpr uint32_t clients_per_counter = 8;

constexpr Key make_key(uint32_t table, uint32_t number) {
  return Key{table} << 32 | number;
}
constexpr uint32_t table_of(Key key) {
  return static_cast<uint32_t>(key >> 32);
}
constexpr uint32_t number_of(Key key) {
  return static_cast<uint32_t>(key);
}
constexpr Key owned_key(uint32_t client, uint32_t index) {
  return make_key(owned_table, client * owned_keys_per_client + index);
}

// A client's attempts have increasing numbers, across its lives.
constexpr uint64_t first_attempt_id(uint32_t client, uint32_t life) {
  return uint64_t{client} << 48 | uint64_t{life} << 28;
}
constexpr uint32_t client_of(uint64_t attempt_id) {
  return static_cast<uint32_t>(attempt_id >> 48);
}

}  // namespace torture
