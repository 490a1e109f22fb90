#include "log/node_record.h"

#include "log/record.h"

namespace wharf {
namespace {

// Each entry's checksum already covers its bytes and its position.
uint64_t digest_after(uint64_t parent, ByteSpan commit) {
  constexpr uint64_t odd = 0x9E37'79B9'7F4A'7C15;
  uint64_t digest = parent;
  const auto add = [&](uint64_t word) { digest = std::rotl((digest ^ word) * odd, 29) * odd; };
  add(commit.size());
  for_each_entry(commit, [&](uint32_t /*offset*/, const EntryHeader& entry) { add(entry.checksum); });
  return digest;
}

// One who comes late has a lower key, and so changes nothing.
void install(AtomicPair<LogPosition>& pair, LogPosition end, uint64_t value) {
  if (pair.load().value != value) pair.raise({end, value});
}

}  // namespace

uint64_t boot_of(const Region& region) {
  if (region->node.boot.load() == 0) region->node.boot.compare_exchange(0, identify_boot());
  return region->node.boot.load();
}

ClockReading read_clock(const Region& region) {
  return read_clock(boot_of(region));
}

NodeRecord node_record(const Region& region) {
  return {region->node.term.load().value, region->node.digest.load().value, node_settings(region)};
}

NodeStep next_step(const Region& region, ByteSpan record, uint32_t commits, const NodeEdit* edit) {
  NodeStep step{region->log.indexed.point().commit,
                {.node = node_record(region), .commit_bytes = region->node.commit_bytes.get()}};
  NodeTrailer& trailer = step.trailer;
  trailer.confirmed = awaits_relay(region) ? region->node.released.point().commit : step.number;
  step.number += commits;
  if (edit != nullptr) {
    (*edit)(step);
  } else if (commits != 0) {
    trailer.node.digest = digest_after(trailer.node.digest, record);
  }
  if (region->node.was_compacted.load() != 0) trailer.node.settings.flags |= NodeSettings::was_compacted;
  return step;
}

void install_trailer(const Region& region, LogPoint end, const NodeTrailer& trailer) {
  NodeState& node = region->node;
  NodeSettings settings = trailer.node.settings;
  if (settings.is_rewriting()) {
    const LogPosition ended = node.rewrite_ended.load();
    if (ended < end.position) node.earlier_rewrites_ended.raise(ended);
    node.rewritten.raise({end.position, trailer.node.term});
  }
  if (settings.has(NodeSettings::copying) && settings.has(NodeSettings::by_quorum))
    node.shown_before_copy.raise(end.commit);
  if (settings.has(NodeSettings::ends_rewrite)) node.rewrite_ended.raise(end.position);
  if (settings.has(NodeSettings::releases | NodeSettings::starts_anew)) node.released.raise(end);
  if (settings.has(NodeSettings::was_compacted)) node.was_compacted.store(1);
  node.logged_confirmed.raise(trailer.confirmed);
  install(node.term, end.position, trailer.node.term);
  install(node.digest, end.position, trailer.node.digest);
  if (settings.has(NodeSettings::starts_anew)) node.kept_from.raise(generation_of(end.position));
  settings.flags &= ~NodeSettings::of_one_record;
  install(node.settings, end.position, std::bit_cast<uint64_t>(settings));
}

}  // namespace wharf
