// Each target spoils a sound sample and gives it to everything that reads such files. Most spoil it under
// its checksums and then mend those, since otherwise no parser would see the change.
//
// A target may be refused with an Error. Any other exception, a signal or a hang is a failure.
#pragma once

#include "mutator.h"

namespace wharf::fuzz {

struct Samples {
  explicit Samples(const std::string& folder);

  std::string closed;   // a main file
  std::string crashed;  // another, and its log
  std::string log;
  std::string aged;     // a closed main file with bundles and free blocks
  std::string backups;  // a full one and an increment
  std::string lmdb_text;
  std::string json_lines;
};

// Each works in an empty folder, and returns whether its input was accepted.
bool fuzz_page(const Samples& samples, Mutator& mutator, const std::string& folder);
bool fuzz_root(const Samples& samples, Mutator& mutator, const std::string& folder);
bool fuzz_log(const Samples& samples, Mutator& mutator, const std::string& folder);
bool fuzz_backup(const Samples& samples, Mutator& mutator, const std::string& folder);
bool fuzz_request(const Samples& samples, Mutator& mutator, const std::string& folder);
bool fuzz_dump(const Samples& samples, Mutator& mutator, const std::string& folder);

}  // namespace wharf::fuzz
