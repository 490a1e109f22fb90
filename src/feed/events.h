// A commit's changes as a stream of bytes. docs/internals/tree-format.md has the layout.
//
// A large transaction writes its stream before it commits, and sums and old values may change in between. So the stream
// may begin with *corrections*, each of which stands in for the later event of its row. The correction of a range has
// events for its old value, which stand in for the old rows that are later listed within it.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "wharf/feed.h"

namespace wharf::feed {

class EventWriter {
 public:
  enum class Role { event, correction };

  virtual ~EventWriter() = default;
  void write(const RowChange& change, Role role = Role::event);

 private:
  virtual void append(Bytes bytes) = 0;
  void append_sized(Bytes bytes);

  std::optional<std::string> table_;  // of the last event
};

class EventBuffer final : public EventWriter {
 public:
  Bytes bytes() const { return bytes_; }

 private:
  static constexpr size_t first_bytes = 1000;  // so that a usual commit allocates once

  void append(Bytes bytes) override {
    if (bytes_.empty()) bytes_.reserve(first_bytes);
    bytes_.append(bytes);
  }

  std::string bytes_;
};

// Nothing in the stream is trusted.
class EventReader {
 public:
  // Adds more of the stream to the string. False at its end. If it throws, `next` may be called again.
  using ReadMore = std::function<bool(std::string&)>;

  EventReader(std::string path, ReadMore read_more)
      : path_(std::move(path)), read_more_(std::move(read_more)) {}

  void begin(Bytes first_bytes);  // another commit's stream
  const RowChange* next();        // null at the end

 private:
  // By table and key. Each has the event's bytes, and the later of two wins.
  using Corrections = std::map<std::pair<std::string, std::string>, std::string>;

  bool is_withdrawn() const;
  bool insert_corrected_rows();
  void correct_row();
  void unpack_setting();
  [[noreturn]] void fail_malformed() const;

  std::string path_;
  ReadMore read_more_;
  std::string bytes_;
  size_t used_ = 0;
  std::string table_;
  Corrections rows_;
  Corrections ranges_;  // until their rows have been given
  RowChange change_;
};

}  // namespace wharf::feed
