#include "archive/sorted_changes.h"

namespace wharf::archive {

void SortedChanges::add(ByteSpan changes) {
  for_each_change(changes, [&](const Change& change, ByteSpan delta) {
    parts_[change.page / part_pages_].latest.append(delta.data() - sizeof change,
                                                    sizeof change + delta.size());
  });
  if ((bytes_in_memory_ += changes.size()) > memory_bytes_) spill();
}

void SortedChanges::spill() {
  if (!file_) {
    const platform::Path path = beside_.with_name(spelled(PartialName::draw()));
    file_ = platform::File::create_for(path, path, {});
    if (!file_ || !platform::remove_if_permitted(path)) fail(Errc::io, path, "cannot be made and removed");
  }
  for (auto& [index, part] : parts_) {
    if (part.latest.empty()) continue;
    part.latest += pack(checksum(part.latest));
    file_->write(file_bytes_, part.latest);
    part.spilled.push_back({file_bytes_, part.latest.size()});
    file_bytes_ += std::exchange(part.latest, {}).size();
  }
  bytes_in_memory_ = 0;
}

void SortedChanges::read(uint64_t part, const std::function<void(ByteSpan changes)>& visit) const {
  const auto found = parts_.find(part);
  if (found == parts_.end()) return;
  Buffer buffer;
  for (const platform::ByteRange& range : found->second.spilled) {
    buffer.clear();
    const MutableBytes bytes = buffer.extend(range.size);
    const ByteSpan changes = bytes.first(bytes.size() - sizeof(uint64_t));
    if (file_.value().read(range.offset, bytes) != bytes.size() ||
        checksum(changes) != load<uint64_t>(&bytes[changes.size()]))
      fail(Errc::io, file_.value().path(), "does not hold what was written; check the disk");
    visit(changes);
  }
  visit(found->second.latest);
}

}  // namespace wharf::archive
