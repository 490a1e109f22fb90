#pragma once

#include <string>
#include <vector>

#include "log/delta.h"

namespace wharf {

// Makes one delta of several, without the bytes that they apply to: it holds the last value of every word
// that any of them sets.
class Overlay {
 public:
  explicit Overlay(size_t body_bytes);

  [[nodiscard]] bool add(ByteSpan delta);  // false if it is malformed
  // Both leave the overlay empty. The second is for deltas of which the first was from zeros.
  std::string take_delta();
  std::string take_whole();

 private:
  size_t next_word(size_t from, bool set) const;
  void clear();

  std::vector<char> body_;      // zeros where no word is set
  std::vector<uint64_t> mask_;  // a bit for each word that is set, and a last one that never is
  std::vector<char> encoded_;
};

}  // namespace wharf
