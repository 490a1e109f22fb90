// A short list, in shared memory, of the things that have lately weighed most among very many: keys, or handles.
//
// A newcomer displaces the lightest of four entries, with a chance that falls as that one's recent weight rises. So a
// heavy one soon gets in and stays, and a stream of light ones costs few writes. A race or a death may lose counts.
#pragma once

#include <span>

#include "diag/activity.h"
#include "diag/sealed.h"

namespace wharf::diag {

// What is recent is in this period or the one before.
constexpr uint64_t period_at(HostTime time) {
  return static_cast<uint64_t>(time) / (10 * platform::second) + 2;  // zeros are in neither
}

class RecentSum {
 public:
  void add(uint64_t amount, HostTime now) {
    const uint64_t period = period_at(now);
    Counter& word = words_[period % 2];
    if (const uint64_t seen = word.get(); !is_of(period, seen))
      word.compare_exchange(seen, period << sum_bits);
    word.add(std::min(amount, amount_max));
  }
  uint64_t get(HostTime now) const { return sum_in(period_at(now)) + sum_in(period_at(now) - 1); }
  void clear() {
    for (Counter& word : words_) word.set(0);
  }

 private:
  static constexpr int sum_bits = 42;  // of a word. The period is above them
  static constexpr uint64_t amount_max = uint64_t{1} << 30;

  static bool is_of(uint64_t period, uint64_t word) { return (word ^ period << sum_bits) >> sum_bits == 0; }
  uint64_t sum_in(uint64_t period) const {
    const uint64_t word = words_[period % 2].get();
    return is_of(period, word) ? word ^ period << sum_bits : 0;
  }

  std::array<Counter, 2> words_;
};

// A Detail begins with the `name` of its entry, so that one left by an earlier holder of the entry is known for that.
template <class Detail, size_t size>
struct Tally {
  static constexpr size_t ways = 4;

  struct alignas(64) Entry {
    std::optional<Detail> load_detail() const {
      const std::optional<Detail> found = detail.load();
      return found && found->name == name.get() ? found : std::nullopt;
    }
    void clear() {
      for (Counter* word : {&count, &weight, &last_at, &detailed_at}) word->set(0);
      recent_weight.clear();
    }

    Counter name;  // a hash, or 0 while the entry is free
    Counter count;
    Counter weight;
    RecentSum recent_weight;
    Counter last_at;
    Counter detailed_at;  // this and the detail are the caller's to set
    Sealed<Detail> detail;
  };

  Entry* find(uint64_t name) {
    for (Entry& entry : places_for(name)) {
      if (entry.name.get() == name) return &entry;
    }
    return nullptr;
  }

  // Null if it did not get into the list.
  Entry* add(uint64_t name, uint64_t weight, HostTime now) {
    Entry* entry = find(name);
    if (entry == nullptr) entry = admit(name, weight, now);
    if (entry == nullptr) return nullptr;
    entry->count.add();
    entry->weight.add(weight);
    entry->recent_weight.add(weight, now);
    entry->last_at.set(now);
    return entry;
  }

  std::array<Entry, size> entries;

 private:
  std::span<Entry> places_for(uint64_t name) {
    return std::span(entries).subspan((name >> 1) % (size / ways) * ways, ways);
  }

  Entry* admit(uint64_t name, uint64_t weight, HostTime now) {
    Entry& lightest = *std::ranges::min_element(places_for(name), {}, [&](const Entry& entry) {
      return std::pair(entry.recent_weight.get(now), entry.last_at.get());
    });
    const uint64_t old_name = lightest.name.get();
    const uint64_t old_weight = lightest.recent_weight.get(now);
    if (old_weight != 0 && checksum(bytes_of(now), name) % (old_weight + weight) >= weight) return nullptr;
    if (Entry* const added_meanwhile = find(name)) return added_meanwhile;
    if (lightest.name.compare_exchange(old_name, name) && old_name != 0) lightest.clear();
    return find(name);
  }
};

inline uint64_t tally_name(ByteSpan bytes, uint64_t seed) {
  return checksum(bytes, checksum(bytes_of(seed))) | 1;
}

}  // namespace wharf::diag
