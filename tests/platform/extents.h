// What File::make_block_of_extents leaves.
#pragma once

#include <fcntl.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <sys/ioctl.h>

#include "operations/fixture.h"

namespace wharf::test {

inline uint32_t extents_past_end(const std::string& path) {
  const int file = open(path.c_str(), O_RDONLY);
  fiemap map{.fm_start = fs::file_size(path), .fm_length = FIEMAP_MAX_OFFSET};
  EXPECT_EQ(ioctl(file, FS_IOC_FIEMAP, &map), 0);
  close(file);
  return map.fm_mapped_extents;
}

}  // namespace wharf::test
