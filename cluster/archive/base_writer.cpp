#include "archive/base_writer.h"

#include "archive/pipeline.h"
#include "base/scope_exit.h"

namespace wharf::archive {
namespace {

constexpr uint32_t part_segments = 2;  // so 8 MiB, and less in a small test
constexpr size_t read_bytes = 256 << 10;
constexpr size_t parts_at_once = 4;

}  // namespace

Base write_base(Store& store, const replica::Tap::Copy& copy, uint64_t serial, uint64_t odometer,
                const ClockReading& reach, ops::Meter& meter, const Log& log,
                const std::function<void()>& before_manifest) {
  const replica::CopySource& source = copy.pages->source();
  const tree::Nonce nonce = copy.pages->nonce();
  const Manifest manifest{
      .database_id = source.database_id,
      .first_epoch = source.first_epoch,
      .position = source.position,
      .root_features = static_cast<uint32_t>(source.root_features | (nonce != 0 ? nonces_feature : 0)),
      .nonce = nonce,
      .page_bytes = source.page_bytes,
      .segment_bytes = source.segment_bytes,
      .page_count = source.page_count,
      .part_pages = part_segments * source.segment_bytes / source.page_bytes};
  const Moment& last = copy.last;
  Base base{{.serial = serial,
             .commit = id_of(last),
             .tag = last.tag,
             .times = {last.time, std::max(last.time, reach.time)},
             .positions = {last.position,
                           last.position == 0 ? 0 : std::max(last.position, number_of(source.position)) + 1},
             .id = platform::random_u64(),
             .parts = manifest.parts(),
             .odometer = odometer,
             .low_uptime = last.uptime,
             .high_uptime = reach.time > last.time ? reach.uptime : last.uptime}};

  Hold hold(store, base.name.id, {}, log);
  if (hold.may_have_lapsed())
    fail(Errc::io, store.place(), "takes no hold, without which a base could be pruned as it is written");
  const std::string lineage_name = spelled(LineageName::of(base.name));
  PartName part{base.name.id, 0};
  bool may_have_manifest = false;
  // Otherwise a base that fails again and again would fill the place.
  const ScopeExit remove_parts([&]() noexcept {
    if (may_have_manifest) return;
    unrecorded("pruning removes them", [&] {
      std::vector<std::string> names{lineage_name};
      for (PartName each{part.base, 0}; each.index <= part.index; ++each.index)
        names.push_back(spelled(each));
      store.remove(names);
    });
  });
  std::string lineage;
  for (const Point end : copy.pages->epoch_ends()) lineage += pack(end);
  put_object(store, lineage_name,
             lineage);  // first, so that it shows in the end whether the place is still the same
  Pipeline<uint64_t> writes(parts_at_once, [&](uint64_t bytes) { base.bytes += bytes; });
  std::string pages;
  const auto write_parts_before = [&](uint64_t index) {
    for (; part.index < index; ++part.index) {
      writes.add([&store, part, body = std::exchange(pages, {})] { return put_part(store, part, body); });
      pages.reserve(size_t{manifest.part_pages} * manifest.page_bytes);
      hold.renew_if_due();
    }
  };
  meter.begin("taking a base", uint64_t{source.page_count} * source.page_bytes);
  for (PageId next = 0; next < source.page_count;) {
    const replica::CopySender::Part read = copy.pages->read(next, {}, read_bytes);
    for (ByteSpan rest = ByteSpan(read.bytes).subspan(sizeof(replica::CopyHeader)); !rest.empty();
         rest = rest.subspan(source.page_bytes)) {
      write_parts_before(header_of(rest).id / manifest.part_pages);
      pages.append(rest.data(), source.page_bytes);
    }
    next = read.end;
    meter.add(read.bytes_read);
  }
  write_parts_before(manifest.parts());
  writes.finish();
  before_manifest();
  if (hold.may_have_lapsed())
    fail(Errc::busy, store.place(), "a base stood still for so long that it may have been pruned");
  may_have_manifest = true;
  put_object(store, spelled(base.name), bytes_of(manifest));
  if (!store.get(lineage_name)) {
    store.remove({spelled(base.name)});
    may_have_manifest = false;
    fail(Errc::io, store.place(), "was moved or emptied while a base was written to it; take another");
  }
  return base;
}

}  // namespace wharf::archive
