// Finds out, as backups stream past, whether their history has some commit. Positions and numbers cannot tell: each host has
// its own positions, and a database that is put back uses both again.
#pragma once

#include "ops/backup/backup_format.h"

namespace wharf::ops {

class Descent {
 public:
  // From the backup that `origin` describes, which ends with `last`. That has no tag if it is of an older format.
  Descent(const Origin& origin, Point last) : origin_(origin), last_(last) {}

  void begin(const BackupHeader& header);
  void look_at(ByteSpan pages, uint32_t page_bytes);
  bool is_proved() const { return is_proved_; }
  bool is_possible() const { return is_proved_ || is_searching_; }

 private:
  Origin origin_;
  Point last_;
  bool is_proved_ = false;
  bool is_searching_ = false;
};

}  // namespace wharf::ops
