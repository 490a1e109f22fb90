#include "archive/restore.h"

#include <sys/resource.h>

#include "archive/pipeline.h"
#include "archive/sorted_changes.h"
#include "history/tokens.h"
#include "log/delta.h"
#include "ops/backup/restore_target.h"
#include "platform/process.h"
#include "platform/trust.h"
#include "tree/page_use.h"
#include "tree/space.h"

namespace wharf::archive {
namespace {

constexpr int listings_max = 3;
constexpr uint64_t changes_share = 8;  // of the memory. Their strings can take twice that
constexpr uint64_t memory_per_request =
    64 << 20;  // about twice what an object, its packed form and a thread's stack take

// Ends one attempt, and says which object the next must do without.
struct FoundDamage {
  bool* is_damaged;
  Error error;
};

auto blaming(bool& is_damaged, const auto& read) try { return read(); } catch (const Error& error) {
  if (error.code() != Errc::corrupt) throw;
  throw FoundDamage{&is_damaged, error};
}

// The first pages of the new file, which say how many it has.
class FirstPages final : public PageReader {
 public:
  FirstPages(WholeFile& file, uint32_t page_bytes, std::string_view path)
      : PageReader(page_bytes - sizeof(PageHeader), path), file_(file) {}

  PageRef read(PageId id) override {
    auto& [bytes, frame] = pages_[id];
    bytes.resize(page_bytes() + Frame::slack_bytes);
    file_.get(id, MutableBytes(bytes).first(page_bytes()));
    frame.bytes = bytes.data();
    return PageRef(frame);
  }
  void read_into(PageId id, MutableBytes body) override {
    std::copy_n(read(id).body(), body.size(), body.data());
  }
  void prefetch(PageId /*first*/, uint32_t /*count*/) override {}

 private:
  WholeFile& file_;
  std::map<PageId, std::pair<std::vector<char>, Frame>> pages_;
};

class Attempt {
 public:
  Attempt(Store& store, const RestoreRequest& request, const Path& path)
      : store_(store),
        path_(path),
        hold_(store, base_.name.id, {base_.name.commit.number, path.last.number}, request.log),
        manifest_(blaming(base_.is_damaged, [&] { return read_manifest(store, base_.name); })),
        target_(request.target, request.options, open_sources(),
                [](const platform::File& file) { return file.status().size == 0 ? nullptr : "exists"; }),
        changes_(target_.path(), manifest_.part_pages,
                 std::min<uint64_t>(request.memory_bytes, memory_ / changes_share)) {}

  // Returns that point with its nonce, as the new database has it.
  Point run(const Goal& goal, Point point) {
    if (target_.old()) target_.check_replaceable(*target_.old());
    target_.begin({manifest_.page_bytes, manifest_.segment_bytes});
    gather_changes();
    const PageId page_count = write_pages();
    FirstPages pages(target_.pages(), manifest_.page_bytes, target_.path());
    const tree::Nonce nonce = tree::nonce_of(pages, point.number).value_or(0);
    check_nonce(goal, point, nonce);
    // It names no backup, so no increment is taken to fit these pages, which are not as a backup's.
    const Position origin = number_of(end_of(pages));
    target_.finish(
        page_count, features_, {.database_id = manifest_.database_id, .position = origin},
        {.history_end = {LogPosition{origin}, path_.last.number}, .first_epoch = manifest_.first_epoch});
    return {point.epoch ^ nonce, point.number};
  }

 private:
  // The result is no more open than any object that its rows come from. The rights of encrypted ones say nothing, so then it is private.
  std::vector<const platform::File*> open_sources() {
    std::vector<const platform::File*> sources;
    if (!store_.keys.to_decrypt.empty()) return sources;
    const auto add = [&](const std::string& name) {
      std::optional<platform::File> file = store_.file_of(name);
      if (!file) return;
      const uint64_t rights = platform::digest_of_rights(*file);
      if (const auto [entry, is_new] = source_by_rights_.try_emplace(rights, std::move(*file)); is_new)
        sources.push_back(&entry->second);
    };
    add(spelled(base_.name));
    for (const Path::Step& step : path_.steps_after(base_.name.commit.number))
      add(spelled(step.object->name));
    return sources;
  }

  void advance(uint64_t bytes) {
    target_.meter().skip(bytes);
    hold_.renew_if_due();
  }

  // Above every stamp, and above the positions that the pages have of their history, which the log may have taken far past the base.
  LogPosition end_of(PageReader& pages) const {
    const LogPosition reached =
        std::max({manifest_.position, tree::read_root_record(pages).epoch_begin, last_end_});
    return start_of(generation_of(reached) + 1);
  }

  // The archive may lack a commit's nonce, so only the pages can always tell one from its namesake in an undone time.
  void check_nonce(const Goal& goal, Point point, tree::Nonce stored) {
    const bool is_point = goal.kind == Goal::Kind::point;
    if (!is_point && goal.kind != Goal::Kind::token) return;
    const auto has = [&](tree::Nonce nonce) {
      return is_point ? goal.tag == (point.epoch ^ nonce) : goal.value == token_of(point, nonce);
    };
    if (has(0) || has(stored)) return;
    fail(
        Errc::not_found, store_.place(), "its commit ", point.number,
        " is another than the one that was named, so a machine was rolled back with its memory; give commit:",
        point.number, " to restore it all the same");
  }

  void gather_changes() {
    const CommitNumber after = base_.name.commit.number;
    uint64_t bytes = 0;
    for (const Path::Step& step : path_.steps_after(after)) bytes += step.object->bytes;
    target_.meter().begin("reading the log", bytes);
    using Read = std::pair<const Path::Step*, LogReader>;
    Pipeline<Read> reads(width_, [&](const Read& read) {
      const auto& [step, reader] = read;
      const LogIndex& index = reader.index();
      if (index.header.page_bytes != manifest_.page_bytes) fail_to_fit("its pages have another size");
      features_ |= index.header.root_features;
      for (size_t commit = 0; commit < index.commits.size(); ++commit) {
        if (!Range{after, step->numbers.high}.has(index.commits[commit].number)) continue;
        changes_.add(reader.changes_of(commit));
        last_end_ = std::max(last_end_, LogPosition{index.commits[commit].position});
      }
      advance(step->object->bytes);
    });
    for (const Path::Step& step : path_.steps_after(after)) {
      reads.add([this, &step] {
        return blaming(step.object->is_damaged,
                       [&] { return Read(&step, LogReader(store_, step.object->name)); });
      });
    }
    reads.finish();
  }

  PageId write_pages() {
    WholeFile& file = target_.pages();
    PageId page_count = limits::pages_max;
    const auto put = [&](const std::string& pages) {
      std::vector<ByteSpan> sorted;
      for (ByteSpan rest = pages; !rest.empty(); rest = rest.subspan(manifest_.page_bytes)) {
        if (header_of(rest).id < page_count) sorted.push_back(rest.first(manifest_.page_bytes));
      }
      std::ranges::sort(sorted, {}, [](ByteSpan page) { return header_of(page).id; });
      for (const ByteSpan page : sorted) file.put(page);
    };
    file.blank(tree::space_page);
    put(build_part(0));
    FirstPages first(file, manifest_.page_bytes, target_.path());
    page_count = tree::page_count(first);
    if (page_count <= first_user_page) fail_to_fit("they leave no pages");

    target_.meter().begin("restoring", uint64_t{page_count} * manifest_.page_bytes);
    Pipeline<std::string> parts(width_, [&](const std::string& pages) {
      put(pages);
      advance(uint64_t{manifest_.part_pages} * manifest_.page_bytes);
    });
    for (uint64_t index = 1; index * manifest_.part_pages < page_count; ++index)
      parts.add([this, index] { return build_part(index); });
    parts.finish();
    return page_count;
  }

  // The base's pages with the log's changes, and then the pages that only the log has.
  std::string build_part(uint64_t index) const {
    std::string pages;
    if (index < manifest_.parts())
      pages = blaming(base_.is_damaged, [&] { return read_part(store_, {base_.name.id, index}, manifest_); });
    struct Slot {
      std::optional<size_t> offset;
      std::optional<uint64_t> checksum;  // of its last change
    };
    std::vector<Slot> slots(manifest_.part_pages);
    const auto page_at = [&](size_t offset) {
      return MutableBytes(pages).subspan(offset, manifest_.page_bytes);
    };
    for (size_t offset = 0; offset < pages.size(); offset += manifest_.page_bytes)
      slots[header_of(page_at(offset)).id % slots.size()].offset = offset;

    const auto apply = [&](const Change& change, ByteSpan delta) {
      Slot& slot = slots[change.page % slots.size()];
      if (!slot.offset) {
        slot.offset = pages.size();
        pages.resize(pages.size() + manifest_.page_bytes);
      }
      const MutableBytes body = body_of(page_at(*slot.offset));
      if (change.is_whole != 0) std::ranges::fill(body, '\0');
      INVARIANT(apply_delta(delta, body));
      slot.checksum = change.checksum;
    };
    changes_.read(index, [&](ByteSpan changes) { for_each_change(changes, apply); });

    for (size_t at = 0; at < slots.size(); ++at) {
      if (!slots[at].checksum) continue;
      const MutableBytes page = page_at(slots[at].offset.value());
      const PageId id = index * slots.size() + at;
      if (stamp_page(page, id, no_position) != slots[at].checksum)
        fail_to_fit(concat("page ", id, " comes out wrong"));
      restamp_page(page, header_of(page), manifest_.position);
    }
    return pages;
  }

  [[noreturn]] void fail_to_fit(const std::string& how) const {
    throw FoundDamage{&base_.is_damaged,
                      {Errc::corrupt, concat(store_.place_of(spelled(base_.name)),
                                             ": does not fit the log after it: ", how)}};
  }

  Store& store_;
  const Path& path_;
  const uint64_t memory_ = memory_for_restore();
  const size_t width_ = std::clamp<uint64_t>(memory_ / memory_per_request, 1, requests_at_once);
  Base& base_ = *path_.bases.back();
  Hold hold_;
  const Manifest manifest_;
  std::map<uint64_t, platform::File> source_by_rights_;
  ops::RestoreTarget target_;
  SortedChanges changes_;
  uint64_t features_ = manifest_.root_features;
  LogPosition last_end_{};  // of the log's commits
};

// A moment that has only just passed is on its way, if an archiver is at work.
void await_archiver(Store& store, const RestoreRequest& request) {
  if (request.goal.kind != Goal::Kind::time || request.goal.value > record_time_now()) return;
  ops::Meter meter(store.place(), {0, request.options.on_progress});
  for (std::optional<Head> head; (head = read_head(store)) && head->reach.time < request.goal.value &&
                                 record_time_now() < head->reach.time + Head::idle_gap_max * 2;) {
    meter.begin("waiting for the archiver", 0);
    platform::sleep_for(100 * platform::millisecond);
  }
}

// A pruning removes log objects, and replaces one that begins before its oldest base.
bool has_lost_log(Catalog& catalog) {
  return std::ranges::any_of(catalog.logs(), [&](const LogObject& log) {
    return log.is_damaged && !catalog.store().get(spelled(log.name));
  });
}

// Nullopt if a pruning has overtaken that listing, unless it `is_last`.
std::optional<Landmark> restore_listed(Catalog& catalog, const RestoreRequest& request, bool is_last) {
  Store& store = catalog.store();
  const auto is_overtaken = [&] { return !is_last && has_lost_log(catalog); };
  Found found;
  if (const std::optional<Error> error = caught([&] { found = find_goal(catalog, request.goal); },
                                                Errc::not_found, Errc::corrupt, Errc::invalid_argument)) {
    if (is_overtaken()) return std::nullopt;
    throw Error(*error);
  }
  for (;;) {
    const Path path = catalog.path_to(found.commit);
    if (is_overtaken()) return std::nullopt;
    if (path.bases.empty()) {
      if (!is_last && catalog.damage().empty()) return std::nullopt;
      fail_unreachable(catalog, request.goal, found);
    }
    try {
      found.landmark.point = Attempt(store, request, path).run(request.goal, found.landmark.point);
      for (const std::string& damage : catalog.damage()) request.log("did without " + damage);
      return found.landmark;
    } catch (const FoundDamage& damage) {
      if (!is_last && !store.get(spelled(path.bases.back()->name))) return std::nullopt;
      catalog.note_damage(*damage.is_damaged, damage.error);
    }
  }
}

}  // namespace

uint64_t memory_for_restore() {
  rlimit data{RLIM_INFINITY, RLIM_INFINITY};
  getrlimit(RLIMIT_DATA, &data);
  return std::min<uint64_t>(platform::memory_limit(), data.rlim_cur);
}

Landmark restore(Store& store, const RestoreRequest& request) {
  check_is_archive(store);
  await_archiver(store, request);
  for (int listings = 1;; ++listings) {
    Catalog catalog(store);
    if (const std::optional<Landmark> restored = restore_listed(catalog, request, listings == listings_max))
      return *restored;
  }
}

}  // namespace wharf::archive
