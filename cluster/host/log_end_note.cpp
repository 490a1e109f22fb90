#include "host/log_end_note.h"

#include "base/bytes.h"
#include "base/checksum.h"
#include "base/fail.h"
#include "log/record.h"
#include "replica/private_file.h"

namespace wharf::cluster {
namespace {

struct Note {
  uint64_t checksum = 0;
  Point end;
};

std::string path_in(const std::string& directory) {
  return directory + "/log-end";
}

}  // namespace

void note_log_end(const std::string& directory, const std::string& database_id, const Point& end) {
  const std::string path = path_in(directory);
  Note note{.end = end};
  seal(mutable_bytes_of(note), checksum(database_id));
  const auto write = [&] {
    const platform::File file = replica::open_private_file(path);
    file.write(0, bytes_of(note));
    file.sync();
    file.sync_directory(path);
  };
  const std::optional<Error> error = caught(write, Errc::no_space);
  if (error && platform::size_of(path).value_or(0) != 0) throw Error(*error);
}

Point read_log_end(const std::string& directory, const std::string& database_id) {
  Note note;
  const auto read = [&] {
    if (const auto file = platform::File::open(path_in(directory), platform::Access::read))
      file->read(0, mutable_bytes_of(note));
  };
  unrecorded("the host then counts as empty", read, Errc::io);
  return is_sealed(bytes_of(note), checksum(database_id)) ? note.end : Point();
}

}  // namespace wharf::cluster
