#include "checkpoint/sorted_log.h"

#include <numeric>

#include "base/hooks.h"
#include "base/preload.h"
#include "log/bad_blocks.h"

namespace wharf {
namespace {

constexpr uint64_t sorted_bytes_max = 32 << 20;  // as much as a page cache
constexpr uint64_t sorted_bytes_in_tests = 2048;
constexpr double kept_share_max = 0.85;  // by a cut, of what is thought to fit
constexpr size_t keys_per_progress = 1 << 14;
constexpr size_t preloaded_changes = 16;

// A flush may have to queue behind these.
constexpr uint32_t log_request_bytes = 256 << 10;
constexpr uint32_t log_requests_ahead = 3;

struct [[gnu::packed]] KeptChange {
  LogPosition stamp;
  uint64_t page_checksum;
  uint32_t delta_bytes : 31;
  uint32_t is_whole : 1;

  size_t bytes() const { return sizeof(KeptChange) + delta_bytes; }
};

// By their pages alone, so that each page's stay in order.
void sort_keys(ScratchVector<uint64_t>& keys, const std::function<void()>& show_progress) {
  constexpr uint32_t digit_bits = 11;
  if (keys.size() < 1 << digit_bits) return void(std::ranges::sort(keys));
  uint64_t differing = 0;
  for (const uint64_t key : keys) differing |= key ^ keys.front();
  ScratchVector<uint64_t> sorted(keys.size());
  for (uint32_t shift = 32; shift < 64 && differing >> shift != 0; shift += digit_bits) {
    const auto digit = [&](uint64_t key) { return (key >> shift) % (1 << digit_bits); };
    std::vector<uint32_t> starts(1 << digit_bits);
    for (const uint64_t key : keys) ++starts[digit(key)];
    std::exclusive_scan(starts.begin(), starts.end(), starts.begin(), 0U);
    for (size_t index = 0; index < keys.size(); ++index) {
      if (index % keys_per_progress == 0) show_progress();
      sorted[starts[digit(keys[index])]++] = keys[index];
    }
    keys.swap(sorted);
  }
}

}  // namespace

void SortedLog::clear() {
  platform::forget_memory(changes_.data(), changes_.capacity());
  changes_ = Buffer();
  keys_ = ScratchVector<uint64_t>();
}

// A scan would ask for it in one request, and show no progress meanwhile.
void SortedLog::wait_for(const Span& span) const {
  const uint64_t first = log_.segments().file_offset(span.segment) + offset_of(span.begin);
  const uint64_t end = first + (span.end - span.begin);
  if (end - first <= log_request_bytes) return;
  for (uint64_t at = first, asked = first; at < end; at += log_request_bytes) {
    for (; asked < std::min(end, at + uint64_t{log_requests_ahead} * log_request_bytes);
         asked += log_request_bytes)
      log_.file().start_read(asked, std::min<uint64_t>(log_request_bytes, end - asked));
    char byte = 0;
    try_read(log_.file(), at, {&byte, 1});  // the scan deals with a failure
    show_progress_();
  }
}

void SortedLog::add(LogPosition position, const EntryHeader& entry, ByteSpan delta) {
  keys_.push_back(uint64_t{entry.page()} << 32 | changes_.size());
  KeptChange kept{.stamp = position, .page_checksum = entry.page_checksum};
  kept.delta_bytes = delta.size();
  kept.is_whole = entry.whole() ? 1 : 0;
  changes_.append(bytes_of(kept));
  changes_.append(delta);
}

// Keeps the lowest groups, as many as should fit in the end if the rest of the stretch is like what has been read.
void SortedLog::cut(double share_read) {
  reached("sweep.sorted_log_is_cut");
  const auto kept_at = [&](uint64_t key) {
    return load<KeptChange>(changes_.data() + static_cast<uint32_t>(key));
  };
  ScratchVector<std::pair<uint32_t, uint32_t>> sizes;  // the groups and bytes of a sample
  uint64_t sampled_bytes = 0;
  for (size_t index = 0; index < keys_.size(); index += keys_.size() / keys_per_progress + 1) {
    sizes.emplace_back(grid_.group_of(page_at(index)), kept_at(keys_[index]).bytes());
    sampled_bytes += sizes.back().second;
  }
  std::ranges::sort(sizes);
  auto left = static_cast<int64_t>(static_cast<double>(sampled_bytes) * share_read * kept_share_max);
  const uint32_t first_out =
      std::ranges::find_if(sizes, [&](auto size) { return (left -= size.second) < 0; })->first;
  const bool is_one_group = sizes.front().first == sizes.back().first;
  end_page_ = uint64_t{std::max(first_out, sizes.front().first + (is_one_group ? 0 : 1))} * grid_.group_pages;

  size_t count = 0;
  size_t bytes = 0;
  for (size_t index = 0; index < keys_.size(); ++index) {
    if (index % keys_per_progress == 0) show_progress_();
    if (page_at(index) >= end_page_) continue;
    const size_t size = kept_at(keys_[index]).bytes();
    std::memmove(changes_.data() + bytes, changes_.data() + static_cast<uint32_t>(keys_[index]), size);
    keys_[count++] = uint64_t{page_at(index)} << 32 | bytes;
    bytes += size;
  }
  keys_.resize(count);
  changes_.shrink_to(bytes);
}

uint64_t SortedLog::read_from(uint64_t first_page) {
  reached("sweep.sorts_log");
  bytes_max_ = sometimes("sweep.short_list") ? sorted_bytes_in_tests : sorted_bytes_max;
  first_page_ = first_page;
  end_page_ = UINT64_MAX;
  keys_.clear();
  const uint64_t length = log_.distance(begin_, end_) + 1;
  changes_.clear();
  changes_.extend(
      std::min(length, bytes_max_ + log_.region().header().segment_bytes));  // or it would be copied
  changes_.clear();

  const auto take = [&](ByteSpan record) {
    const auto header = load<RecordHeader>(record.data());
    if (header.kind != RecordKind::commit) return;
    for_each_entry(record, [&](uint32_t offset, const EntryHeader& entry) {
      if (entry.page() >= first_page_ && entry.page() < end_page_)
        add(header.position + offset, entry,
            record.subspan(offset + entry.delta_offset(), entry.delta_bytes));
    });
    while (bytes_used() > bytes_max_) {
      const auto read = static_cast<double>(log_.distance(begin_, header.position));
      cut(std::min(read / static_cast<double>(length), 1.0));
    }
  };
  for (const Span& span : log_.spans(begin_, end_)) {
    if (end_page_ <= first_page_) break;
    wait_for(span);
    log_.scan({&span, 1}, take);
    show_progress_();
  }
  sort_keys(keys_, show_progress_);
  return end_page_;
}

SortedLog::Change SortedLog::change_at(size_t index) const {
  if (index + preloaded_changes < keys_.size())
    preload(changes_.data() + static_cast<uint32_t>(keys_[index + preloaded_changes]), 2 * cache_line_bytes);
  const char* bytes = changes_.data() + static_cast<uint32_t>(keys_[index]);
  const auto kept = load<KeptChange>(bytes);
  return {{kept.is_whole != 0 ? VersionHeader::whole : VersionHeader::delta, kept.stamp, kept.page_checksum},
          {bytes + sizeof kept, kept.delta_bytes}};
}

}  // namespace wharf
