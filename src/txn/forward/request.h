// A commit as a value: what a transaction read and wrote, with no page, position or snapshot in it.
//
//   request:  u8 size, label | member...
//   member:   step... | u8 end
//   step:     u8 kind | the fields that its kind has, as listed below. A text is a u32 size and the bytes
//
// Each member is one commit, and counts only if the one before it has committed.
#pragma once

#include <vector>

#include "txn/forward/digest.h"
#include "txn/workspace.h"

namespace wharf::txn::forward {

inline constexpr size_t members_max = 32;

struct Step {
  // The numbers are sent between hosts.
  enum class Kind : uint8_t {
    end,
    table,        // number: the table of the steps that follow
    has_table,    // number: 1 if it was there, or 0
    name,         // key, number: the table that had the name, or 0
    listing,      // digest, of all the names
    point,        // key, digest
    range,        // key, value: its end, digest
    rest,         // key, digest: a range with no end
    course,       // key, value: its end. A cursor's whole range, which only a claim covers
    open_course,  // key: one with no end
    drop,         //
    create,       // key: its name
    erase_range,  // key, value: its end
    erase_rest,   // key
    put,          // key, value
    erase,        // key
    add,          // key, number
    high_mark,    // key, value: its least, number: its number's bytes. It follows that row's put
  };

  bool reads() const { return kind < Kind::drop; }
  bool reads_keys() const { return kind >= Kind::point && kind <= Kind::rest; }
  bool is_course() const { return kind == Kind::course || kind == Kind::open_course; }
  bool writes_row() const { return kind >= Kind::put; }
  KeyRange keys() const {  // of a range
    const bool has_end = kind == Kind::range || kind == Kind::course || kind == Kind::erase_range;
    return {key, has_end ? std::optional(value) : std::nullopt};
  }

  Kind kind = Kind::end;
  uint64_t table = 0;
  Bytes key{};
  Bytes value{};
  uint64_t number = 0;
  Digest digest{};
};

// Reads one member's steps, but for the first two kinds. Bytes that are no steps give Errc::invalid_argument.
class Steps {
 public:
  explicit Steps(Bytes bytes) : rest_(bytes) {}

  const Step* next();  // null at the member's end
  Bytes rest() const { return rest_; }

 private:
  Bytes rest_;
  Step step_;
};

// Its views are of the bytes that it was parsed from.
struct Request {
  static Request parse(Bytes bytes);  // Errc::invalid_argument unless all of them are well formed

  Bytes label;
  std::vector<Bytes> members;
};

class RequestWriter {
 public:
  RequestWriter(const DigestKey& key, Bytes label);

  // All give Errc::limit_exceeded once the request is over limits::forwarded_bytes_max. The digests are of the workspace's view.
  void add_reads(Workspace& workspace);
  void add_courses(Workspace& workspace);
  void add_writes(const Workspace& workspace);                        // and ends the member
  Bytes bytes() const { return Bytes(bytes_).substr(0, ended_at_); }  // of the members that have ended

 private:
  void add(const Step& step, std::string_view path);

  DigestKey key_;
  std::string bytes_;
  size_t ended_at_ = 0;
  uint64_t table_ = 0;
};

struct Replayed {
  bool holds = true;
  std::optional<uint32_t> lost_on{};  // which of its reads of keys does not
};

// Repeats a member's reads on the workspace, and if they come out the same, its writes, with all of the workspace's checks.
Replayed replay(Workspace& workspace, Bytes member, const DigestKey& key);

// For claims, which ask only about keys. Nothing is checked.
void list_reads(Bytes member, ReadSet& reads);
void list_writes(Bytes member, WriteSet& writes);

}  // namespace wharf::txn::forward
