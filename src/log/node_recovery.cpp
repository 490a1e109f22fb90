#include "log/node_recovery.h"

namespace wharf {

void ConfirmedFinder::add(ByteSpan record) {
  const auto header = load<RecordHeader>(record.data());
  if (const std::optional<NodeTrailer> trailer = trailer_of(record)) last_ = trailer;
  if (!last_) {
    start_ = header.end();
    return;
  }
  while (!ends_.empty() && ends_.back().commit >= header.commit) ends_.pop_back();  // after an undo, many
  ends_.push_back({header.end(), header.commit});
  while (ends_.front().commit < std::min(last_->confirmed, header.commit)) ends_.pop_front();
}

void ConfirmedFinder::install(const Region& region) const {
  if (!last_) return;
  const bool is_replayed = ends_.front().commit == last_->confirmed;
  region->node.released.raise(is_replayed ? ends_.front() : LogPoint{start_, last_->confirmed});
  region->node.commit_bytes.set(last_->commit_bytes);
}

void resume_node(const Region& region, LogPoint floor, NodeRecord record) {
  record.settings.flags |= NodeSettings::starts_anew;
  install_trailer(region, floor, {record, floor.commit});
}

void adopt_kept_log(const Region& region, const LogSurvey& survey, const SegmentHeader& first) {
  const SegmentHeader* oldest = &first;
  for (;;) {
    const auto before = survey.headers.find(generation_of(oldest->opening.previous_end));
    if (before == survey.headers.end() || before->second.opening.salt != oldest->opening.previous_salt ||
        !before->second.node)
      break;
    oldest = &before->second;
  }
  region->node.kept_from.raise(generation_of(oldest->record.position));
  for (const auto& [generation, header] : survey.headers) {
    if (header.node)
      region->segments.blocks[header.segment].commit_bytes_before.store(header.node->commit_bytes);
  }
}

}  // namespace wharf
