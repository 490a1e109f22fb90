#include "files/short_file.h"

#include <algorithm>

#include "base/fail.h"
#include "base/hooks.h"

namespace wharf {
namespace {

ClosedLength bound_to_tally(uint32_t blocks, const FileHeader& header) {
  return {blocks, static_cast<uint32_t>(checksum(bytes_of(header.tally), blocks))};
}

}  // namespace

ClosedLength measure_length(const platform::File& file, const FileHeader& header) {
  return bound_to_tally(std::min<uint64_t>(file.status().size / header.identity.page_bytes, UINT32_MAX),
                        header);
}

uint64_t closed_length(const FileHeader& header) {
  const ClosedLength length = header.closed.length;
  if (header.needs_log() || length != bound_to_tally(length.blocks, header)) return 0;
  return uint64_t{length.blocks} * header.identity.page_bytes;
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
