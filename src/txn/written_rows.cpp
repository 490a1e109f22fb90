#include "txn/written_rows.h"

#include <algorithm>
#include <optional>
#include <tuple>

#include "base/hooks.h"

namespace wharf::txn {
namespace {

using Readers = std::vector<SortedRun::Reader>;

constexpr uint64_t merged_growth_min =
    8;                              // so a row is written again once each time that the table grows so much
constexpr uint64_t merge_cost = 4;  // of a byte, against one that a search reads

// The newest of the readers that have the lowest key, now loaded, or their number if no key lies below `bound`. It removes those
// that have ended.
size_t lowest_of(Readers& readers, std::optional<Bytes> bound) {
  std::erase_if(readers, [](const SortedRun::Reader& reader) { return reader.at_end(); });
  for (;;) {
    size_t lowest = readers.size();
    std::optional<Bytes> key = bound;
    for (size_t index = 0; index < readers.size(); ++index) {
      if (key && tree::compare_keys(readers[index].key(), *key) >= 0) continue;
      key = readers[index].key();
      lowest = index;
    }
    if (lowest == readers.size() || readers[lowest].is_loaded()) return lowest;
    readers[lowest].load();
  }
}

}  // namespace

// ---- Reading ----

const Write* WrittenRows::find_in_runs(Bytes key, Found& found) const {
  const uint64_t hash = SortedRun::hash_of(key);
  for (auto run = runs_.rbegin(); run != runs_.rend(); ++run) {
    if (!run->may_have(key, hash)) continue;
    SortedRun::Reader reader(*run, key, true);
    if (reader.at_end() || reader.key() != key) continue;
    reader.load();
    if (reader.key() != key) continue;
    found.write = reader.row().second;
    if (found.write.kind == Write::Kind::put) found.block = reader.bytes();  // `key` may lie in the last one
    return &found.write;
  }
  return nullptr;
}

bool WrittenRows::runs_contain(Bytes key) const {
  Found found;
  return find_in_runs(key, found) != nullptr;
}

bool WrittenRows::may_have_spilled(KeyRange range) const {
  return std::ranges::any_of(runs_, [&](const SortedRun& run) { return run.may_overlap(range); });
}

WrittenRows::Iterator WrittenRows::seek_merged(Bytes key, bool may_equal) const {
  Iterator found(may_equal ? live_.lower_bound(key) : live_.upper_bound(key));
  found.merge_.reset(new Iterator::Merge{.live_end = live_.end(), .readers = {}});
  found.merge_->readers.reserve(runs_.size());
  for (auto run = runs_.rbegin(); run != runs_.rend(); ++run)
    found.merge_->readers.emplace_back(*run, key, may_equal);
  found.settle();
  return found;
}

// It searches every run twice. Large transactions seldom walk far backward.
bool WrittenRows::seek_merged_before(Iterator& row, std::optional<Bytes> key) const {
  std::optional<std::string> nearest;
  if (Map::Iterator after = key ? live_.lower_bound(*key) : live_.end(); after != live_.begin())
    nearest = (--after)->first;
  for (auto run = runs_.rbegin(); run != runs_.rend(); ++run) {
    if (nearest && run->ends_before(*nearest)) continue;
    if (std::optional<std::string> before = SortedRun::Reader::key_before(*run, key); before > nearest)
      nearest = std::move(before);
  }
  if (nearest) row = seek_merged(*nearest, true);
  return nearest.has_value();
}

void WrittenRows::Iterator::Delete::operator()(Merge* merge) const noexcept {
  delete merge;
}

WrittenRows::Iterator::MergePtr WrittenRows::Iterator::copy_merge() const {
  MergePtr copy(new Merge(*merge_));
  if (copy->winner < copy->readers.size()) copy->row = &copy->readers[copy->winner].row();
  return copy;
}

bool WrittenRows::Iterator::is_merged_as(const Iterator& other) const {
  return merge_ && other.merge_ && merge_->row->first == other.merge_->row->first;
}

ScratchFile::Block WrittenRows::Iterator::merged_block() const {
  return merge_->winner < merge_->readers.size() ? merge_->readers[merge_->winner].bytes() : nullptr;
}

void WrittenRows::Iterator::settle() {
  Merge& merge = *merge_;
  merge.winner = lowest_of(merge.readers, at_ != merge.live_end ? std::optional(at_->first) : std::nullopt);
  if (merge.readers.empty()) return merge_.reset();
  merge.row = merge.winner < merge.readers.size() ? &merge.readers[merge.winner].row() : &*at_;
}

// The winner moves last, since the key is its own.
void WrittenRows::Iterator::step_merged() {
  Readers& readers = merge_->readers;
  const size_t winner = merge_->winner;
  const Bytes key = merge_->row->first;
  for (size_t index = winner < readers.size() ? winner + 1 : 0; index < readers.size(); ++index) {
    SortedRun::Reader& older = readers[index];
    if (older.key() != key) continue;
    older.load();
    if (older.key() == key) older.next_key();
  }
  winner < readers.size() ? readers[winner].next_key() : void(++at_);
  settle();
}

// ---- Spilling ----

void WrittenRows::for_each_in_memory(const std::vector<const Former*>& formers, const auto& visit) const {
  auto former = formers.begin();
  for (const WrittenRow& row : live_) {
    for (; former != formers.end() && (*former)->row.first < row.first; ++former) visit((*former)->row);
    visit(row);
  }
  for (; former != formers.end(); ++former) visit((*former)->row);
}

// Runs are merged once they add up to a much larger one, or once searching them has cost more than to merge them would.
size_t WrittenRows::runs_to_merge(uint64_t new_bytes, uint64_t disk_room) const {
  size_t chosen = 0;
  uint64_t bytes = new_bytes;
  for (size_t count = 1; count <= runs_.size(); ++count) {
    const SortedRun& run = runs_[runs_.size() - count];
    bytes += run.bytes();
    if (bytes > disk_room / 2) break;
    if (bytes >= merged_growth_min * run.bytes() || run.sought_bytes() >= merge_cost * bytes ||
        sometimes("txn.merges_runs"))
      chosen = count;
  }
  return chosen;
}

std::optional<WrittenRows::Spilled> WrittenRows::write_out(ScratchFile& file) {
  std::vector<const Former*> formers;
  for (const Former* former = formers_; former != nullptr; former = former->earlier)
    formers.push_back(former);
  std::ranges::sort(formers, [](const Former* left, const Former* right) {
    return std::tie(left->row.first, right->number) < std::tie(right->row.first, left->number);
  });
  std::optional<Bytes> first_key;
  uint64_t bytes = 0;
  for_each_in_memory(formers, [&](const WrittenRow& row) {
    if (!first_key) first_key = row.first;
    bytes += SortedRun::Writer::bytes_for(row);
  });
  if (!first_key) return std::nullopt;
  const bool extends = !runs_.empty() && runs_.back().ends_before(*first_key);
  const size_t merged = extends || runs_.empty() ? 0 : runs_to_merge(bytes, file.disk_room());

  Readers readers;
  for (size_t count = 1; count <= merged; ++count)
    readers.emplace_back(runs_[runs_.size() - count], "", true);
  SortedRun::Writer writer(file);
  const auto copy_runs_before = [&](std::optional<Bytes> bound) {
    for (size_t index = 0; (index = lowest_of(readers, bound)) < readers.size(); readers[index].next_write())
      writer.add(readers[index].row());
  };
  for_each_in_memory(formers, [&](const WrittenRow& row) {
    copy_runs_before(row.first);
    writer.add(row);
  });
  copy_runs_before(std::nullopt);

  Spilled spilled{writer.finish(), merged, extends};
  if (merged != 0) reached("txn.merged_runs");
  extends ? runs_.back().make_room_for(spilled.run) : runs_.reserve(runs_.size() + 1);
  return spilled;
}

void WrittenRows::adopt(Spilled spilled) noexcept {
  for (; spilled.merged > 0; --spilled.merged, runs_.pop_back()) runs_.back().discard();
  spilled.extends ? runs_.back().append(std::move(spilled.run)) : runs_.push_back(std::move(spilled.run));
  start_over();
}

void WrittenRows::hide_from(Depth depth) noexcept {
  for (SortedRun& run : runs_) run.hide_from(depth);
  std::erase_if(runs_, [](const SortedRun& run) { return run.empty(); });
  start_over();
}

void WrittenRows::start_over() noexcept {
  live_.clear();
  formers_ = nullptr;
  spilled_writes_ = 0;
  for (const SortedRun& run : runs_) spilled_writes_ += run.writes();
}

}  // namespace wharf::txn
