#include "files/short_file.h"

#include <algorithm>

#include "base/fail.h"
#include "base/hooks.h"

namespace wharf {
namespace {

ClosedLength bound_to_tally(uint32_t blocks, const FileHeader& header, bool keeps_log) {
  uint64_t sum = checksum(bytes_of(header.tally), blocks);
  if (keeps_log) sum = checksum(bytes_of(header.in_use.checksum), sum);
  return {blocks, static_cast<uint32_t>(sum)};
}

uint32_t length_in_blocks(const platform::File& file, const FileHeader& header) {
  return std::min<uint64_t>(file.status().size / header.identity.page_bytes, UINT32_MAX);
}

}  // namespace

ClosedLength measure_length(const platform::File& file, const FileHeader& header) {
  return bound_to_tally(length_in_blocks(file, header), header, false);
}

ClosedMark measure_lengths(const platform::File& file, const platform::File& log, const FileHeader& header) {
  ClosedMark mark = header.closed;
  mark.length = bound_to_tally(length_in_blocks(file, header), header, true);
  mark.log_bytes = log.status().size;
  return mark;
}

uint64_t closed_length(const FileHeader& header) {
  const ClosedLength length = header.closed.length;
  if (length != bound_to_tally(length.blocks, header, header.needs_log())) return 0;
  return uint64_t{length.blocks} * header.identity.page_bytes;
}

uint64_t kept_log_length(const FileHeader& header) {
  return header.needs_log() && closed_length(header) != 0 ? header.closed.log_bytes : 0;
}

void require_length(const platform::File& file, uint64_t bytes, const Options& options) {
  const uint64_t size = file.status().size;
  if (size >= bytes) return;
  reached("open.finds_file_short");
  fail(options.read_only ? Errc::read_only : Errc::corrupt, file.path(), "has ", size,
       " bytes and should have ", bytes,
       ", so it is still being copied or was cut short; let the copy end, or else salvage the database");
}

}  // namespace wharf
