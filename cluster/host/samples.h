// What some value was at each of a rising series of commits. Old samples thin out, so that any span fits.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace wharf::cluster {

template <class Value>
class Samples {
 public:
  struct Sample {
    uint64_t number;
    Value value;
  };
  static constexpr size_t count_max = 1024;

  // A number that has not risen changes nothing, and one that has fallen ends the samples above it.
  void add(uint64_t number, const Value& value) {
    while (!all_.empty() && all_.back().number > number) all_.pop_back();
    if (!all_.empty() && all_.back().number == number) return;
    if (all_.size() >= count_max) thin_out();
    all_.push_back({number, value});
  }

  // Null if there is none.
  const Value* first_after(uint64_t number) const {
    const auto found = std::ranges::upper_bound(all_, number, {}, &Sample::number);
    return found == all_.end() ? nullptr : &found->value;
  }
  const Value* last_up_to(uint64_t number) const {
    const auto found = std::ranges::upper_bound(all_, number, {}, &Sample::number);
    return found == all_.begin() ? nullptr : &std::prev(found)->value;
  }

  const std::vector<Sample>& all() const { return all_; }

 private:
  // Drops each sample whose neighbours are much nearer to each other than to the newest.
  void thin_out() {
    constexpr uint64_t nearness = 8;
    size_t kept = 1;
    for (size_t index = 1; index + 1 < all_.size(); ++index) {
      const uint64_t next = all_[index + 1].number;
      if (next - all_[kept - 1].number > (all_.back().number - next) / nearness) all_[kept++] = all_[index];
    }
    all_[kept++] = all_.back();
    all_.resize(kept);
  }

  std::vector<Sample> all_;
};

}  // namespace wharf::cluster
