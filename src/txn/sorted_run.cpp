#include "txn/sorted_run.h"

#include <algorithm>
#include <iterator>
#include <ranges>

#include "base/bytes.h"
#include "base/checksum.h"

namespace wharf::txn {
namespace {

// A block is its writes, and then the offset at which each ends. A write is this, its key, and its value or amount.
struct WriteHeader {
  Depth depth;
  uint16_t key_bytes;
  uint16_t kind;
};

// Each block has a Bloom filter. A key sets six bits of one word, and about 1 in 250 others passes.
constexpr size_t keys_per_filter_word = 4;

size_t filter_word(uint64_t hash, size_t words) {
  return (hash >> 32) * words >> 32;
}

uint64_t filter_bits(uint64_t hash) {
  uint64_t bits = 0;
  for (int bit = 0; bit < 6; ++bit) bits |= uint64_t{1} << (hash >> (6 * bit) & 63);
  return bits;
}

bool comes_before(Bytes key, Bytes bound, bool or_at) {
  return tree::compare_keys(key, bound) < (or_at ? 1 : 0);
}

}  // namespace

uint64_t SortedRun::hash_of(Bytes key) {
  uint64_t hash = checksum(key);
  hash = (hash ^ hash >> 31) * 0x9e3779b97f4a7c15;
  hash = (hash ^ hash >> 29) * 0xbf58476d1ce4e5b9;
  return hash ^ hash >> 32;
}

size_t SortedRun::blocks_before(Bytes key, bool or_at) const {
  const auto is_before = [&](const Block& block) { return comes_before(block.first_key, key, or_at); };
  return std::ranges::partition_point(blocks_, is_before) - blocks_.begin();
}

// If the key's writes span several blocks, the last of those starts with it.
bool SortedRun::may_have(Bytes key, uint64_t hash) const {
  const size_t blocks = ends_before(key) ? 0 : blocks_before(key, true);
  if (blocks == 0) return false;
  const std::vector<uint64_t>& filter = blocks_[blocks - 1].filter;
  return (filter_bits(hash) & ~filter[filter_word(hash, filter.size())]) == 0;
}

void SortedRun::make_room_for(const SortedRun& later) {
  const size_t blocks = blocks_.size() + later.blocks_.size();
  if (blocks > blocks_.capacity()) blocks_.reserve(blocks + blocks / 4);
}

void SortedRun::append(SortedRun&& later) noexcept {
  std::ranges::move(later.blocks_, std::back_inserter(blocks_));
  last_key_ = std::move(later.last_key_);
  deepest_shown_ = std::max(deepest_shown_, later.deepest_shown_);
  writes_ += later.writes_;
  bytes_ += later.bytes_;
}

void SortedRun::hide_from(Depth depth) noexcept {
  if (deepest_shown_ < depth) return;
  platform::ByteRange unused{};
  for (Block& block : blocks_) {
    if (block.shallowest < depth) {
      block.deepest_shown = std::min(block.deepest_shown, depth - 1);
      continue;
    }
    if (block.place.offset != unused.end()) file_->discard(std::exchange(unused, {block.place.offset, 0}));
    unused.size += block.place.size;
    writes_ -= block.writes;
    bytes_ -= block.place.size;
  }
  file_->discard(unused);
  std::erase_if(blocks_, [&](const Block& block) { return block.shallowest >= depth; });
  deepest_shown_ = depth - 1;
}

// ---- Writing ----

uint64_t SortedRun::Writer::bytes_for(const WrittenRow& row) {
  const auto& [key, write] = row;
  return sizeof(WriteHeader) + sizeof(uint32_t) + key.size() +
         (write.kind == Write::Kind::add ? sizeof write.amount : write.value.size());
}

void SortedRun::Writer::add(const WrittenRow& row) {
  const auto& [key, write] = row;
  if (last_depth_ == write.depth && key == run_.last_key_) return;
  if (bytes_.size() + ends_.size() * sizeof(uint32_t) + bytes_for(row) > ScratchFile::usual_block_bytes)
    end_block();
  if (ends_.empty()) {
    block_.first_key = key;
    block_.shallowest = block_.deepest_shown = write.depth;
  }
  block_.shallowest = std::min(block_.shallowest, write.depth);
  block_.deepest_shown = std::max(block_.deepest_shown, write.depth);
  const WriteHeader header{write.depth, static_cast<uint16_t>(key.size()), static_cast<uint16_t>(write.kind)};
  const Bytes value = write.kind == Write::Kind::add
                          ? Bytes(bytes_of(write.amount).data(), sizeof write.amount)
                          : write.value;
  bytes_.append(bytes_of(header).data(), sizeof header).append(key);
  ends_.push_back(static_cast<uint32_t>(bytes_.size() + value.size()));
  hashes_.push_back(hash_of(key));
  run_.last_key_ = key;
  last_depth_ = write.depth;
  if (bytes_for(row) > ScratchFile::usual_block_bytes) return end_block(value);  // with no copy of it
  bytes_ += value;
}

void SortedRun::Writer::end_block(Bytes last_value) {
  if (ends_.empty()) return;
  const Bytes ends(reinterpret_cast<const char*>(ends_.data()), ends_.size() * sizeof(uint32_t));
  block_.place = run_.file_->append({bytes_, last_value, ends});
  block_.writes = static_cast<uint32_t>(ends_.size());
  block_.filter.resize(hashes_.size() / keys_per_filter_word + 1);
  for (const uint64_t hash : hashes_)
    block_.filter[filter_word(hash, block_.filter.size())] |= filter_bits(hash);
  run_.deepest_shown_ = std::max(run_.deepest_shown_, block_.deepest_shown);
  run_.writes_ += block_.writes;
  run_.bytes_ += block_.place.size;
  run_.blocks_.push_back(std::exchange(block_, {}));
  bytes_.clear();
  ends_.clear();
  hashes_.clear();
}

SortedRun SortedRun::Writer::finish() {
  end_block();
  run_.blocks_.shrink_to_fit();
  return std::move(run_);
}

// ---- Reading ----

SortedRun::Reader::Reader(const SortedRun& run, Bytes key, bool may_equal) : run_(&run) {
  if (comes_before(run.last_key_, key, !may_equal)) {
    block_ = run.blocks_.size();
    return;
  }
  block_ = run.blocks_before(key, !may_equal);
  if (block_ == 0 || run.blocks_[block_ - 1].writes == 1) return;
  --block_;
  fetch_for_search();
  move_to(writes_before(key, !may_equal));
}

void SortedRun::Reader::fetch_for_search() {
  const uint64_t before = run_->file_->read_bytes();
  bytes_ = run_->file_->read(block().place);
  run_->sought_bytes_ += run_->file_->read_bytes() - before;
}

WrittenRow SortedRun::Reader::row_at(uint32_t index) const {
  const char* const ends = bytes_.get() + block().place.size - block().writes * sizeof(uint32_t);
  const auto end_of = [&](uint32_t write) { return wharf::load<uint32_t>(ends + write * sizeof(uint32_t)); };
  const uint32_t start = index == 0 ? 0 : end_of(index - 1);
  const auto header = wharf::load<WriteHeader>(bytes_.get() + start);
  const Bytes rest(bytes_.get() + start + sizeof header, end_of(index) - start - sizeof header);
  Write write{.kind = static_cast<Write::Kind>(header.kind), .depth = header.depth};
  if (write.kind == Write::Kind::put) write.value = rest.substr(header.key_bytes);
  if (write.kind == Write::Kind::add) write.amount = wharf::load<uint64_t>(rest.data() + header.key_bytes);
  return {rest.substr(0, header.key_bytes), write};
}

uint32_t SortedRun::Reader::writes_before(Bytes key, bool or_at) const {
  uint32_t low = 0;
  for (uint32_t high = block().writes; low < high;) {
    const uint32_t middle = low + (high - low) / 2;
    if (comes_before(row_at(middle).first, key, or_at)) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return low;
}

// To the first write from there on that is shown, or else to the next block.
void SortedRun::Reader::move_to(uint32_t index) {
  for (index_ = index; index_ < block().writes; ++index_) {
    row_ = row_at(index_);
    if (row_.second.depth <= block().deepest_shown) return;
  }
  bytes_.reset();
  ++block_;
}

void SortedRun::Reader::load() {
  if (is_loaded()) return;
  bytes_ = run_->file_->read(block().place);
  move_to(0);
}

void SortedRun::Reader::next_write() {
  move_to(index_ + 1);
}

// A key that was written after each of many savepoints fills many blocks.
void SortedRun::Reader::next_key() {
  const Bytes passed = row_.first;
  const ScratchFile::Block kept = bytes_;
  next_write();
  if (!at_end() && key() == passed) *this = Reader(*run_, passed, false);
}

std::optional<std::string> SortedRun::Reader::key_before(const SortedRun& run, std::optional<Bytes> key) {
  Reader reader(run);
  for (reader.block_ = key ? run.blocks_before(*key, false) : run.blocks_.size(); reader.block_-- > 0;) {
    if (reader.block().writes == 1) return reader.block().first_key;
    reader.fetch_for_search();
    for (uint32_t index = key ? reader.writes_before(*key, false) : reader.block().writes; index-- > 0;) {
      const WrittenRow row = reader.row_at(index);
      if (row.second.depth <= reader.block().deepest_shown) return std::string(row.first);
    }
  }
  return std::nullopt;
}

}  // namespace wharf::txn
