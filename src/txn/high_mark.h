// A row that ends in a number which commits only raise (InteractiveTransaction::keep_highest).
#pragma once

#include <optional>
#include <string>

#include "wharf/wharf.h"

namespace wharf::txn {

struct HighMark {
  // What the commit stores over that row. Nullopt if anything but a rise has become of it since `least`.
  std::optional<Bytes> over(std::optional<Bytes> committed) const {
    if (!committed || !is_like_least(*committed) || !is_like_least(own) || is_lower(*committed, least))
      return std::nullopt;
    return is_lower(own, *committed) ? *committed : Bytes(own);
  }

  uint64_t table;
  std::string key;
  std::string own;
  std::string least;
  uint64_t number_bytes;

 private:
  size_t number_at() const { return least.size() - number_bytes; }
  bool is_like_least(Bytes row) const {
    return number_bytes != 0 && number_bytes <= least.size() && row.size() == least.size() &&
           row.starts_with(Bytes(least).substr(0, number_at()));
  }
  bool is_lower(Bytes one, Bytes other) const {
    const auto first = [&](Bytes row) { return static_cast<int8_t>(row[number_at()]); };
    return first(one) != first(other) ? first(one) < first(other) : one < other;
  }
};

}  // namespace wharf::txn
