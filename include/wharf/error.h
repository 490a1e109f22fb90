#pragma once

#include <stdexcept>
#include <string>
#include <string_view>

#define WHARF_API __attribute__((visibility("default")))

namespace wharf {

// Why a call failed. Only `outcome_unknown` leaves open whether a commit took effect.
enum class Errc {
  conflict = 1,  // another commit changed what this transaction read; run it again
  busy,          // the timeout passed first
  no_space,      // the disk is full, or a file-size limit was reached
  outcome_unknown,  // the commit was ordered, but is not known to be durable; docs/reference/api.md has the causes
  snapshot_expired,  // the old versions that this snapshot needs outgrew their cap or the disk
  corrupt,           // stored bytes are damaged
  limit_exceeded,    // past one of the limits in limits.h
  invalid_argument,
  not_found,     // no such database or table; an absent key is not an error
  read_only,     // a write through a read-only handle, or the files' rights forbid it
  incompatible,  // not a database, another version, or files that do not belong together
  interrupted,   // Options::interrupted ended a wait
  io,            // any other refusal by the operating system
  constraint,    // a record would repeat a key or a unique value, or lack a value that it needs
  feed_expired,  // the feed no longer has what comes next; start again from a snapshot
  not_primary,   // the database is a standby in its cluster; nothing was committed
};

// The enumerator's name, such as "conflict".
WHARF_API std::string_view to_string(Errc code) noexcept;

// What every call throws on failure. The message names the file, the cause and what to do.
class WHARF_API Error : public std::runtime_error {
 public:
  Error(Errc code, const std::string& message) : std::runtime_error(message), code_(code) {}
  [[nodiscard]] Errc code() const noexcept { return code_; }

 private:
  Errc code_;
};

}  // namespace wharf
