#include "read/page_builder.h"

#include "base/hooks.h"
#include "log/delta.h"
#include "store/image.h"

namespace wharf {

PageBuilder::PageBuilder(const Log& log, const FileSet& files)
    : region_(log.region()),
      log_(log),
      main_(files.main_reader(), files.main_mapping()),
      retained_(files.side().retained()) {
  if (region_.header().is_format_2())
    stored_.emplace(files.main_reader(), main_, grid_of(region_), region_.header().floor);
}

void PageBuilder::prefetch(PageId first, uint32_t count) {
  stored_ ? stored_->prefetch(first, count) : main_.prefetch(first, count, region_.page_bytes());
}

Link PageBuilder::newest_entry(PageId id, LogPosition floor) {
  const Bucket bucket = load_bucket(region_, id);
  if (bucket.newest.page == id) return bucket.newest;
  if (bucket.newest.position < floor || !bucket.has_neighbours) return {};
  entries_.clear();
  const Entry entry = log_.read_entry(bucket.newest, entries_);
  for (size_t index = 0; index < entry.header.neighbours; ++index) {
    if (const Link link = entry.neighbour(entries_, index); link.page == id) return link;
  }
  return {};
}

void PageBuilder::find_chain(Link newest, LogPosition floor, LogPosition at) {
  chain_.clear();
  entries_.clear();
  for (Link link = newest; link.position >= floor && floor < at;) {
    const Entry entry = log_.read_entry(link, entries_);
    link = entry.header.previous;
    if (entry.position < at) {
      chain_.push_back(entry);
      if (entry.header.whole()) return;
      continue;
    }
    entries_.clear();
    if (entry.header.base >= at && entry.header.base < region_->flush.durable.load()) {
      reached("versions.short_cut");
      link.position = entry.header.base;
    }
  }
}

void PageBuilder::apply_chain(PageId id, MutableBytes page) const {
  if (chain_.empty()) return;
  if (!needs_base()) std::ranges::fill(page, 0);
  for (auto entry = chain_.rbegin(); entry != chain_.rend(); ++entry) {
    // A malformed delta spoils the page, which then fails its checksum.
    if (!apply_delta(entry->delta(entries_), body_of(page))) std::ranges::fill(page, 0);
  }
  store(page.data(), PageHeader{0, id, chain_.front().header.page_checksum, chain_.front().position});
}

const std::unordered_map<PageId, LogPosition>& PageBuilder::carried(Horizon horizon) {
  if (horizon.carry_list == carry_list_) return carried_;
  carried_.clear();
  carry_list_ = no_position;
  if (horizon.carry_list == no_position) return carried_;
  Buffer buffer;
  const ByteSpan links = log_.read_entry({horizon.carry_list, 0, file_header_page}, buffer).delta(buffer);
  for (size_t at = 0; at + sizeof(Link) <= links.size(); at += sizeof(Link)) {
    const auto link = load<Link>(&links[at]);
    carried_.emplace(link.page, link.position);
  }
  carry_list_ = horizon.carry_list;
  return carried_;
}

bool PageBuilder::read_carried(PageId id, Horizon horizon, MutableBytes page) {
  if (horizon.carry_list == no_position) return false;
  const auto found = carried(horizon).find(id);
  if (found == carried_.end()) return false;
  reached("versions.carried_base");
  Buffer buffer;
  const ByteSpan image = log_.read_entry({found->second, 0, id}, buffer).delta(buffer);
  std::ranges::copy(image.first(std::min(image.size(), page.size())), page.begin());
  return true;
}

void PageBuilder::read_base(PageId id, Horizon horizon, MutableBytes page) {
  if (!read_carried(id, horizon, page)) main_.read(id, page);
}

bool PageBuilder::try_read(PageId id, LogPosition at, Horizon horizon, MutableBytes page, bool quickly) {
  find_chain(at > horizon.position ? newest_entry(id, horizon.position) : Link{}, horizon.position, at);
  reached("read.mid_copy");
  if (needs_base() && !read_carried(id, horizon, page)) {
    quickly ? main_.read_quickly(id, page) : main_.read(id, page);
  }
  apply_chain(id, page);
  return is_intact(page, id) && header_of(page).stamp < at;
}

bool PageBuilder::try_read_retained(PageId id, LogPosition at, Horizon horizon, MutableBytes page) {
  read_base(id, horizon, page);
  const bool intact = is_intact(page, id);
  base_checksum_ = checksum(intact ? page.first(sizeof(PageHeader)) : page);
  if (!intact) {  // half written: its header is the new one, so finish the job
    reached("versions.mended_for_snapshot");
    const RetainedAt older = header_of(page).older;
    find_chain(newest_entry(id, horizon.position), horizon.position, log_.reset().target());
    apply_chain(id, page);
    store(page.data() + offsetof(PageHeader, older), older);
  }
  while (const std::optional<RetainedHeader> version = retained_.step_back(id, page)) {
    if (version->stamp >= at) continue;
    reached("versions.retained");
    return at <= version->seen_until && is_intact(page, id);
  }
  return false;
}

// Commits leave out their links below the horizon. So the entries from the root's floor on were all found
// only if the horizon has still not passed that. A root's blocks are reused only after the next one is
// installed, so a failed check is damage only if the root is still the newest.
void PageBuilder::read_through_root(StoredPages& stored, PageId id, LogPosition at, bool registered,
                                    MutableBytes page) {
  using enum StoredPages::Found;
  for (bool quickly = true;; quickly = false) {
    const RootRef root = newest_root(region_);
    const bool has_root = stored.use(root);
    const LogPosition floor = stored.floor_of(id);
    region_.check_quickly();
    if (has_root && !registered && at < floor) throw Overtaken{};
    StoredPages::Found found = damage;
    try {
      if (has_root) {
        reached("read.has_root");
        find_chain(at > floor ? newest_entry(id, floor) : Link{}, floor, at);
        reached("read.mid_copy");
        found = needs_base() ? stored.read(id, at, quickly, page) : newest;
        apply_chain(id, page);
        if (log_.reset().has_passed(floor)) throw Overtaken{};
      }
    } catch (const Overtaken&) {
      reached("versions.restarted");
      continue;
    }
    region_.check_quickly();
    if (found == older && at < stored.root().expired_below) fail_expired(id);
    if (found != damage && is_sound(page, id) && header_of(page).stamp < at) return;
    if (quickly || newest_root(region_).serial != root.serial) continue;
    region_.check_exactly();
    has_root ? fail_damaged(id) : fail_root_damaged(region_.path());
  }
}

void PageBuilder::read(PageId id, LogPosition at, bool registered, MutableBytes page) {
  platform::expect_faults();
  if (stored_) return read_through_root(*stored_, id, at, registered, page);
  std::optional<uint64_t> failed_base;
  for (bool first = true;; first = false) {
    const Horizon horizon = log_.reset().horizon();
    const auto current = [&] {
      const LogPosition now = log_.reset().horizon_position();
      region_.check_quickly();
      return now == horizon.position;
    };
    try {
      if (try_read(id, at, horizon, page, first)) {
        if (current()) return;
        continue;
      }
      const bool passed = log_.reset().target() > at;
      if (passed && registered && try_read_retained(id, at, horizon, page)) return;
      if (first || !current()) continue;
      if (passed && !registered) break;
      // A base that a checkpoint was writing as we read it gets another try.
      if (!passed || failed_base == base_checksum_) fail_unreadable(id, at, horizon, page);
      failed_base = base_checksum_;
    } catch (const Overtaken&) {
      reached("versions.restarted");
      region_.check_quickly();
    }
  }
  throw Overtaken{};
}

void PageBuilder::fail_unreadable(PageId id, LogPosition at, Horizon horizon, MutableBytes page) {
  const LogPosition target = log_.reset().target();
  const bool sound = target > at && try_read(id, target, horizon, page);
  if (log_.reset().horizon_position() != horizon.position || log_.reset().target() != target)
    throw Overtaken{};
  region_.check_exactly();  // or the main file would get the blame
  sound ? fail_expired(id) : fail_damaged(id);
}

void PageBuilder::fail_expired(PageId id) const {
  fail(Errc::snapshot_expired, region_.path(), "this snapshot's version of page ", id,
       " is gone: old versions outgrew Options::retained_bytes_max, or the disk was full or failed; ",
       "take a new snapshot");
}

void PageBuilder::fail_damaged(PageId id) const {
  fail(Errc::corrupt, region_.path(), "page ", id,
       " is damaged or missing; check the database, then salvage it or restore a backup");
}

bool PageBuilder::find_changes(PageId id, LogPosition since, LogPosition at) {
  platform::expect_faults();
  const bool found = try_find_changes(id, since, at);
  region_.check_quickly();
  return found;
}

bool PageBuilder::try_find_changes(PageId id, LogPosition since, LogPosition at) {
  chain_.clear();
  if (since < region_->cache.distrusted_below.load()) return false;
  if (region_.bucket(id).key() < since) return true;
  if (log_.reset().has_passed(since)) return false;
  try {
    find_chain(newest_entry(id, since), since, at);
  } catch (const Overtaken&) {
    return false;
  }
  return since >= log_.reset().horizon_position();
}

bool PageBuilder::apply_changes(PageId id, MutableBytes page) const {
  apply_chain(id, page);
  return is_intact(page, id);
}

}  // namespace wharf
