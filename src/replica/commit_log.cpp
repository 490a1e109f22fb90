#include "replica/commit_log.h"

#include "base/hooks.h"

namespace wharf::replica {
namespace {

constexpr size_t in_memory_max =
    8;  // generations: the newest two, and one or two for each standby that is behind
constexpr uint64_t slice_bytes = 64 << 10;
constexpr uint64_t slice_overlap = 16 << 10;  // for the record that crosses its end

LoggedCommit described_by(const NodeRecord& node, const RecordHeader& record, Uptime uptime) {
  return {{node.term, record.commit, node.digest},
          record.position,
          record.end(),
          {record.time(), uptime},
          !node.settings.is_member()};
}

CommitNumber number_of_commit(const LoggedCommit& commit) {
  return commit.place.number;
}

}  // namespace

CommitLog::CommitLog(const Log& log)
    : log_(log),
      region_(log.region()),
      reader_(log.file(), region_.header().segment_bytes, SegmentReader::SecondCopy::if_needed) {}

void CommitLog::refresh() {
  while (region_->log.head.key() != seen_) {
    const LogPosition floor = region_.header().floor;
    LoggedCommit marked = described_by(
        node_record(region_), {.position = floor, .commit = region_->log.indexed.point().commit}, {});
    const Head head = log_.settled_head(scratch_);
    if (head.end() == floor) {  // the file was closed, and there is no log yet
      marked.clock = read_clock(region_);
      last_ = marked;
    }
    if (head.end() == floor || try_take_in(head)) {
      seen_ = head.end();
      break;
    }
    reached("replica.reader_overtaken");
    stretches_.clear();
    seen_ = no_position;
  }
  const Generation free_below = log_.segments().kept().free_below();
  while (!stretches_.empty() && stretches_.front().generation() < free_below) stretches_.pop_front();
}

// False if this process has slept until the newest generation that it knows of was reused.
bool CommitLog::try_take_in(Head head) {
  if (const LogPosition durable = unsynced_.copy(region_, seen_, head); durable > seen_) {
    take_in_headers(durable);
    if (Stretch* newest = newest_if_at(durable)) newest->span.end = durable;
    const bool is_lost = stretches_.empty() || !read(stretches_.back());
    if (is_lost && generation_of(durable) < log_.segments().kept().free_below()) return false;
  }
  unsynced_.for_each([&](ByteSpan record) {
    const auto header = load<RecordHeader>(record.data());
    if (header.kind == RecordKind::opening) {
      const LogPosition previous_end = load<Opening>(&record[sizeof header]).previous_end;
      if (Stretch* before = newest_if_at(previous_end)) before->read_to = previous_end;
      begin_generation({log_.segments().find(generation_of(header.position)).value_or(0), header,
                        load<Opening>(&record[sizeof header]), trailer_of(record),
                        UptimeTrailer{.uptime = clock_of(record).uptime}});
    } else if (Stretch* newest = newest_if_at(header.position)) {
      add(*newest, record);
    }
  });
  if (Stretch* newest = newest_if_at(head.end())) newest->read_to = newest->span.end = head.end();
  if (!stretches_.empty())
    last_ = stretches_.back().commits.empty() ? stretches_.back().start : stretches_.back().commits.back();
  return true;
}

// Each header says where the generation before it ends.
void CommitLog::take_in_headers(LogPosition end) {
  std::vector<SegmentHeader> headers;
  for (; generation_of(end) > generation_of(seen_) && end > region_.header().floor;) {
    const std::optional<SegmentHeader> header = find_header(generation_of(end));
    if (!header || !header->node ||
        (!headers.empty() && headers.back().opening.previous_salt != header->opening.salt)) {
      stretches_.clear();
      break;
    }
    end = headers.emplace_back(*header).opening.previous_end;
  }
  for (auto header = headers.rbegin(); header != headers.rend(); ++header) begin_generation(*header);
}

// The table of generations has only those of its last lap.
std::optional<SegmentHeader> CommitLog::find_header(Generation generation) const {
  const SegmentState& state = region_->segments;
  for (uint32_t segment = 0, count = std::min(state.count.load(), segments_max); segment < count; ++segment) {
    if (state.blocks[segment].tag.load() != generation) continue;
    const SegmentStart start(log_.file(), segment, region_.header().segment_bytes, generation);
    if (start.header && start.header->record.position == start_of(generation)) return start.header;
  }
  if (generation >= log_.reset().reusable_below()) {
    log_.reset().note_damage(start_of(generation));
    fail(Errc::corrupt, log_.file().path(), "the header of generation ", generation,
         " is damaged or cannot be read; check the database and its disk");
  }
  return std::nullopt;
}

void CommitLog::begin_generation(const SegmentHeader& header) {
  if (Stretch* before = newest_if_at(header.opening.previous_end))
    before->span.end = header.opening.previous_end;
  if (!header.node || header.node->node.settings.is_rewriting()) return;
  const NodeRecord& node = header.node->node;
  const RecordHeader& record = header.record;
  if (node.settings.has(NodeSettings::starts_anew)) stretches_.clear();
  while (!stretches_.empty() && stretches_.back().start.place.number > record.commit) stretches_.pop_back();
  if (!stretches_.empty()) stretches_.back().last = std::min(stretches_.back().last, record.commit);
  stretches_.push_back({{record.end(), record.end(), header.segment, header.opening.salt},
                        described_by(node, record, header.dated.value_or(UptimeTrailer()).uptime)});
}

CommitLog::Stretch* CommitLog::newest_if_at(LogPosition position) {
  return !stretches_.empty() && stretches_.back().generation() == generation_of(position) ? &stretches_.back()
                                                                                          : nullptr;
}

void CommitLog::add(Stretch& stretch, ByteSpan record) {
  const auto header = load<RecordHeader>(record.data());
  if (header.kind != RecordKind::commit) return;
  const NodeRecord node = trailer_of(record).value().node;
  if (node.settings.has(NodeSettings::is_local)) return;
  if (stretch.commits.empty()) {
    note_use(stretch.generation());
    stretch.commits.swap(forgotten_.commits);
    stretch.records.swap(forgotten_.records);
    stretch.commits.clear();
    stretch.records.clear();
    stretch.records.reserve(region_.header().segment_bytes);  // to move megabytes would hold up the relay
  }
  stretch.commits.push_back(described_by(node, header, clock_of(record).uptime));
  stretch.commits.back().offset = stretch.records.size();
  stretch.records.insert(stretch.records.end(), record.begin(), record.end());
}

// A record names its position under its checksum, so one that passes is right even if the segment has been reused since.
// False if the stretch is no longer kept. It reads little past that commit, since new commits wait for the relay meanwhile.
bool CommitLog::read(Stretch& stretch, CommitNumber until) {
  note_use(stretch.generation());
  const Span& span = stretch.span;
  for (LogPosition from = no_position;
       stretch.read_to < span.end && std::exchange(from, stretch.read_to) != stretch.read_to;) {
    if (!stretch.commits.empty() && stretch.commits.back().place.number >= until) return true;
    reached("replica.reads_segment");
    const LogPosition stop = from + (sometimes("replica.thin_slice") ? 1 : slice_bytes);
    read_slice(stretch, std::min(stop, span.end), std::min(stop + slice_overlap, span.end));
    if (stretch.read_to == from) read_slice(stretch, span.end, span.end);  // a large record, or a damaged one
  }
  if (stretch.read_to >= span.end) return true;
  if (stretch.generation() < log_.reset().reusable_below()) {
    region_->node.kept_from.raise(stretch.generation() + 1);
    return false;
  }
  log_.reset().note_damage(stretch.read_to);
  fail(Errc::corrupt, log_.file().path(), "the record at offset ", offset_of(stretch.read_to),
       " of generation ", stretch.generation(),
       " is damaged or cannot be read; check the database and its disk");
}

void CommitLog::read_slice(Stretch& stretch, LogPosition stop, LogPosition end) {
  reader_.move_to(stretch.span.segment, offset_of(stretch.read_to), offset_of(end));
  stretch.read_to = reader_.walk(stretch.read_to, stop, stretch.span.salt,
                                 [&](const StoredRecord& record) { add(stretch, record.bytes); });
}

void CommitLog::note_use(Generation generation) {
  if (!lately_used_.empty() && lately_used_.back() == generation) return;
  std::erase(lately_used_, generation);
  lately_used_.push_back(generation);
  if (lately_used_.size() <= (sometimes("replica.forgets_soon") ? 1 : in_memory_max)) return;
  const Generation oldest = lately_used_.front();
  lately_used_.pop_front();
  const auto stretch = std::ranges::lower_bound(stretches_, oldest, {}, &Stretch::generation);
  if (stretch == stretches_.end() || stretch->generation() != oldest) return;
  if (stretch + 1 == stretches_.end() || stretch->span.end > region_->flush.durable.load()) {
    lately_used_.insert(lately_used_.end() - 1, oldest);
  } else {
    forgotten_ = std::exchange(*stretch, {stretch->span, stretch->start, stretch->last});
  }
}

// The last one that starts at or before that commit.
CommitLog::Stretches::iterator CommitLog::stretch_after(CommitNumber number) {
  const auto later = std::ranges::upper_bound(stretches_, number, {},
                                              [](const Stretch& each) { return each.start.place.number; });
  return later == stretches_.begin() ? stretches_.end() : later - 1;
}

std::optional<LoggedCommit> CommitLog::find(CommitNumber number) {
  if (number == last().number) return last_;
  const auto stretch = stretch_after(number);
  if (stretch == stretches_.end()) return std::nullopt;
  if (stretch->start.place.number == number) return stretch->start;
  return find_in(*stretch, number);
}

std::optional<LogPosition> CommitLog::end_of(CommitNumber number) {
  const auto stretch = stretch_after(number - 1);
  const std::optional<LoggedCommit> commit =
      stretch != stretches_.end() ? find_in(*stretch, number) : std::nullopt;
  return commit ? std::optional(commit->end) : std::nullopt;
}

std::optional<LoggedCommit> CommitLog::find_in(Stretch& stretch, CommitNumber number) {
  if (!read(stretch, number)) return std::nullopt;
  const auto commit = std::ranges::lower_bound(stretch.commits, number, {}, number_of_commit);
  return commit != stretch.commits.end() && commit->place.number == number ? std::optional(*commit)
                                                                           : std::nullopt;
}

Generation CommitLog::generation_after(CommitNumber number) {
  const auto stretch = stretch_after(number);
  return stretch != stretches_.end() ? stretch->generation() : log_.segments().kept().free_below();
}

void CommitLog::for_each_after(CommitNumber number, const Visit& visit) {
  const std::optional<LoggedCommit> first = number < last().number ? find(number) : std::nullopt;
  if (!first) return;
  Place parent = first->place;
  for (auto stretch = stretch_after(number);
       stretch != stretches_.end() && read(*stretch, parent.number + 1);) {
    const auto commit = std::ranges::upper_bound(stretch->commits, parent.number, {}, number_of_commit);
    if (commit == stretch->commits.end() || commit->place.number > stretch->last) {
      ++stretch;
      continue;
    }
    if (!visit(parent, *commit,
               ByteSpan(stretch->records).subspan(commit->offset, commit->end - commit->begin)))
      return;
    parent = commit->place;
  }
}

}  // namespace wharf::replica
