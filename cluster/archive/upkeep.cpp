#include "archive/upkeep.h"

#include <set>

#include "archive/clocks.h"
#include "archive/histories.h"
#include "archive/periods.h"
#include "archive/pipeline.h"
#include "ops/meter.h"

namespace wharf::archive {
namespace {

// Reads objects a few at a time, and tells the catalog of those that are damaged.
class Checker {
 public:
  Checker(Catalog& catalog, ops::Meter& meter)
      : catalog_(catalog), reads_(requests_at_once, [&catalog, &meter](const Result& result) {
          if (result.error) catalog.note_damage(*result.is_damaged, *result.error);
          meter.skip(result.bytes);
        }) {}

  void check(LogObject& log) {
    add(log.is_damaged, log.bytes,
        [this, &log] { const LogReader reader(catalog_.store(), log.name, deepest_for(catalog_.store())); });
  }

  void check(Base& base) {
    Manifest manifest;
    if (const auto error =
            caught([&] { manifest = read_manifest(catalog_.store(), base.name); }, Errc::corrupt))
      return catalog_.note_damage(base.is_damaged, *error);
    for (PartName part{base.name.id, 0}; part.index < base.name.parts && !base.is_damaged; ++part.index)
      add(base.is_damaged, base.bytes / base.name.parts,
          [=, this] { check_part(catalog_.store(), part, manifest, deepest_for(catalog_.store())); });
  }

  void finish() { reads_.finish(); }

 private:
  struct Result {
    bool* is_damaged;
    uint64_t bytes;
    std::optional<Error> error;
  };

  void add(bool& is_damaged, uint64_t bytes, const std::function<void()>& read) {
    reads_.add([&is_damaged, bytes, read] {
      return Result{&is_damaged, bytes, caught(read, Errc::corrupt)};
    });
  }

  Catalog& catalog_;
  Pipeline<Result> reads_;
};

class Pruner {
 public:
  Pruner(Store& store, RecordTime since, bool is_dry_run)
      : store_(store),
        is_dry_run_(is_dry_run),
        clocks_(recorded_clocks(catalog_)),
        since_(clocks_->earliest_date_since(since)) {}

  // An object that is ahead of the head only counts as young.
  Pruner(Store& store, std::chrono::milliseconds keep, bool is_dry_run)
      : store_(store), is_dry_run_(is_dry_run) {
    const uint64_t now = odometer_.milliseconds;
    if (keep.count() != 0) odometer_min_ = now - std::min<uint64_t>(now, keep.count());
  }

  Pruned run() {
    const std::vector<const Base*> unneeded = catalog_.settled([&] { return choose(); });
    if (store_.failed_reads() != failed_reads_)
      fail(Errc::io, store_.place(),
           "has an object that its disk cannot read, so nothing was pruned; verify it");
    is_all_held_ = std::ranges::any_of(names_in<HoldName>(store_), [&](const HoldName& hold) {
      return hold.base == HoldName::all_bases && !has_lapsed(store_, hold, odometer_);
    });
    for (const Base* base : unneeded) remove({spelled(base->name)});
    for (const auto& [name, head] : catalog_.heads()) {
      if (name != head_name && !kept_ends_.contains(id_of(head.last)) && !is_recent(head)) remove({name});
    }
    finish_removals();
    for (const LogObject& log : catalog_.logs()) cut_if_it_begins_early(log);
    read_holds();
    remove_parts();
    for (const LogObject& log : catalog_.logs()) {
      if (kept_logs_.contains(&log) || is_recent(log.name)) continue;
      remove_unless_held({spelled(log.name), log.bytes}, [&](const HoldName& hold) {
        return log.name.last.number > hold.numbers.low && log.name.parent.number < hold.numbers.high;
      });
    }
    for (const auto& files :
         {catalog_.partial_files(), store_.list(HoldName::folder), store_.list(ClockNote::folder),
          store_.list(ReignName::folder), store_.list(YieldName::folder), store_.list(DatabaseName::folder),
          store_.list(HomeName::folder), store_.list(OriginalName::folder)}) {
      for (const Listed& file : files) {
        const auto name = parse<PartialName>(file.name);
        if (name && name->time + HoldName::lifetime < odometer_.read_at.time) {
          remove(file);
        } else if (file.name.starts_with(LogName::folder) || file.name.starts_with(PartName::folder)) {
          ++pruned_.held_objects;  // it has rows, and its writer may be alive
        }
      }
    }
    finish_removals();
    return pruned_;
  }

 private:
  Odometer read_odometer() {
    const auto head = catalog_.heads().find(head_name);
    return head != catalog_.heads().end() ? advanced(head->second.odometer)
                                          : Odometer{highest_odometer(catalog_), read_own_clock()};
  }

  bool is_recent(RecordTime time, uint64_t odometer) const {
    return time >= since_ || odometer >= odometer_min_;
  }
  bool is_recent(const auto& name) const { return is_recent(name.times.high, name.odometer); }
  bool is_recent(const Head& head) const { return is_recent(head.reach.time, head.odometer.milliseconds); }

  // Returns the bases that nothing needs.
  std::vector<const Base*> choose() {
    kept_ends_.clear();
    kept_bases_.clear();
    kept_logs_.clear();
    footings_.clear();
    const std::vector<End> ends = catalog_.ends();
    std::vector<End> restorable;
    for (const End& end : ends) {
      const Path path = catalog_.path_to(end.commit);
      if (!path.bases.empty()) restorable.push_back(end);
      if (is_recent(end.time, end.odometer) || reaches_into_period(path)) kept_ends_.insert(end.commit);
    }
    // Until the latest commit has a base, the latest that can be restored stays too.
    for (const std::vector<End>& some : {ends, restorable}) {
      const std::vector<End> latest = latest_among(catalog_, some, Evidence::proof);
      for (const End& end : latest) kept_ends_.insert(end.commit);
      pruned_.histories = latest.size();
    }
    // A copy that was put back goes on from its head, which need not be an end.
    for (const auto& [name, head] : catalog_.heads()) {
      if (name == head_name || is_recent(head)) kept_ends_.insert(id_of(head.last));
    }
    for (const CommitId end : kept_ends_) keep_way_to(end);

    std::vector<const Base*> unneeded;
    for (const Base& base : catalog_.bases()) {
      if (!kept_bases_.contains(base.name.id)) unneeded.push_back(&base);
    }
    if (!unneeded.empty()) std::ranges::for_each(footings_, [&](Base* base) { check(*base); });
    return unneeded;
  }

  // If a clock was set back, its end need not have its latest time.
  bool reaches_into_period(const Path& path) const {
    return std::ranges::any_of(path.steps, [&](const auto& step) { return is_recent(step.object->name); }) ||
           std::ranges::any_of(path.bases, [&](const Base* base) { return is_recent(base->name); });
  }

  void keep_way_to(CommitId last) {
    const Path path = catalog_.path_to(last);
    const auto later = std::ranges::upper_bound(path.bases, last_commit_before_period(path), {},
                                                [](const Base* each) { return each->name.commit.number; });
    // With no sound base before the period all stays, since one may be under way, or may only have been misread.
    const bool has_footing = later != path.bases.begin();
    const CommitNumber first = has_footing ? footings_.emplace_back(later[-1])->name.commit.number : 0;
    for (const Base& base : catalog_.bases()) {
      const bool is_wanted =
          !has_footing || &base == later[-1] || base.name.commit.number > first || is_recent(base.name);
      if (is_wanted && catalog_.is_on(path, base.name.commit)) kept_bases_.insert(base.name.id);
    }
    for (const Path::Step& step : path.steps_after(first)) keep_after(first, *step.object);
    // The log is not read, so another archiver's object of the same commits may be the only sound one.
    for (const LogObject& log : catalog_.logs()) {
      if (is_recent(log.name)) continue;
      if (log.name.last.number > first && log.name.parent.number < last.number &&
          (catalog_.is_on(path, log.name.last) || catalog_.is_on(path, log.name.parent)))
        keep_after(first, log);
    }
  }

  void keep_after(CommitNumber first, const LogObject& log) {
    CommitNumber& kept = kept_logs_.try_emplace(&log, first).first->second;
    kept = std::min(kept, first);
  }

  // Its commits before the oldest base may have erased rows. Once the rest has an object of its own, it goes like any other.
  void cut_if_it_begins_early(const LogObject& log) {
    const auto kept = kept_logs_.find(&log);
    if (kept == kept_logs_.end() || kept->second <= log.name.parent.number || is_recent(log.name)) return;
    bool is_cut = is_dry_run_ || is_all_held_;
    unrecorded(
        "it is counted among those that stay",
        [&] { is_cut = is_cut || put_commits_after(store_, log.name, kept->second); }, Errc::corrupt,
        Errc::no_space, Errc::read_only, Errc::io);
    is_cut ? void(kept_logs_.erase(kept)) : void(++pruned_.uncut_objects);
  }

  CommitNumber last_commit_before_period(const Path& path) {
    const auto step =
        std::ranges::find_if(path.steps, [&](const auto& each) { return is_recent(each.object->name); });
    if (step == path.steps.end()) return path.last.number;
    const LogIndex* index = clocks_ ? catalog_.index_of(*step->object) : nullptr;
    if (index == nullptr || index->header.parent.time >= since_) return step->numbers.low;
    Span span{index->header.parent, index->header.reach.clock()};
    for (const Moment& commit : index->commits) {
      if (commit.time >= since_)
        return clocks_->earliest_commit_in(Span{span.commit, commit.clock()}.readings());
      span.commit = commit;
    }
    return clocks_->earliest_commit_in(span.readings());
  }

  // The older bases are given up for this one, so it is read first.
  void check(Base& base) {
    if (!checked_bases_.insert(base.name.id).second) return;
    ops::Meter meter(store_.place(), {0, {}});
    Checker checker(catalog_, meter);
    checker.check(base);
    checker.finish();
  }

  // One listing can miss a hold that is renewed meanwhile.
  void read_holds() {
    std::map<std::string, uint64_t> found;
    for (int listings = 0; listings < 2; ++listings) {
      for (const Listed& listed : store_.list(HoldName::folder)) found[listed.name] = listed.bytes;
    }
    for (const auto& [name, bytes] : found) {
      if (const auto hold = parse<HoldName>(name))
        has_lapsed(store_, *hold, odometer_) ? remove({name, bytes}) : holds_.push_back(*hold);
    }
  }

  // A base that was being written gets its manifest before it loses its hold.
  void remove_parts() {
    for (const Listed& listed : store_.list(BaseName::folder)) {
      const std::optional<BaseName> name = parse<BaseName>(listed.name);
      const auto is_it = [&](const Base& base) { return base.name.id == name->id; };
      if (name && std::ranges::none_of(catalog_.bases(), is_it)) kept_bases_.insert(name->id);
    }
    const auto remove_unless_kept = [&](uint64_t base, const Listed& object) {
      if (!kept_bases_.contains(base))
        remove_unless_held(object, [&](const HoldName& hold) { return hold.base == base; });
    };
    for (const auto& [base, parts] : catalog_.parts()) {
      for (const Listed& part : parts) remove_unless_kept(base, part);
    }
    for (const auto& [base, lineage] : catalog_.lineages()) remove_unless_kept(base, lineage);
  }

  void remove_unless_held(const Listed& object, const std::function<bool(const HoldName&)>& covers) {
    std::ranges::any_of(holds_, covers) ? void(++pruned_.held_objects) : remove(object);
  }

  void remove(const Listed& object) {
    if (is_all_held_) return void(++pruned_.held_objects);
    doomed_.push_back(object.name);
    ++pruned_.objects;
    pruned_.bytes += object.bytes;
  }

  void finish_removals() {
    if (!is_dry_run_) store_.remove(doomed_);
    doomed_.clear();
  }

  Store& store_;
  const bool is_dry_run_;
  const uint64_t failed_reads_ = store_.failed_reads();
  Catalog catalog_{store_};
  const Odometer odometer_ = read_odometer();
  // The period is given by a date or by the odometer.
  const std::optional<RecordedClocks> clocks_;
  const RecordTime since_ = UINT64_MAX;
  uint64_t odometer_min_ = UINT64_MAX;
  bool is_all_held_ = false;
  std::set<CommitId> kept_ends_;
  std::vector<Base*> footings_;  // of each history that stays, the last base before the period
  std::set<uint64_t> kept_bases_;
  std::set<uint64_t> checked_bases_;
  std::map<const LogObject*, CommitNumber> kept_logs_;  // and the commit after which each is needed
  std::vector<HoldName> holds_;
  Pruned pruned_;
  std::vector<std::string> doomed_;
};

using Names = std::set<std::string>;

void for_each_object(Catalog& catalog, const auto& visit) {
  std::ranges::for_each(catalog.bases(), visit);
  std::ranges::for_each(catalog.logs(), visit);
}

Names names_of(Catalog& catalog, const auto& is_wanted) {
  Names names;
  for_each_object(catalog, [&](const auto& object) {
    if (is_wanted(object)) names.insert(spelled(object.name));
  });
  return names;
}

Names all_in(Catalog& catalog) {
  return names_of(catalog, [](const auto& /*object*/) { return true; });
}

void read_objects(Catalog& catalog, const Names& names, const OnProgress& on_progress) {
  if (names.empty()) return;
  const auto for_each_named = [&](const auto& visit) {
    for_each_object(catalog, [&](auto& object) {
      if (names.contains(spelled(object.name))) visit(object);
    });
  };
  uint64_t bytes = 0;
  for_each_named([&](const auto& object) { bytes += object.bytes; });
  ops::Meter meter(catalog.store().place(), {0, on_progress});
  meter.begin("verifying", bytes);
  Checker checker(catalog, meter);
  for_each_named([&](auto& object) { checker.check(object); });
  checker.finish();
}

// It reads every index that a report needs, and the catalog keeps them.
bool looks_whole(Catalog& catalog) {
  const bool has_gaps = !gaps_between(periods_in(catalog)).empty();
  const std::vector<End> latest = latest_among(catalog, catalog.ends());
  const auto has_base = [&](const End& end) { return !catalog.path_to(end.commit).bases.empty(); };
  return !latest.empty() && std::ranges::all_of(latest, has_base) && !has_gaps && catalog.damage().empty();
}

// A pruning removes objects one by one, so a fault counts only if it is seen again, and all that was listed is still there.
Catalog settle(Catalog first, const OnProgress& on_progress) {
  constexpr int listings_max = 16;
  std::optional<Catalog> catalog(std::move(first));
  for (int listings = 0; !looks_whole(*catalog); ++listings) {
    if (listings == listings_max)
      fail(Errc::busy, catalog->store().place(),
           "seems to have a fault, but is being pruned all the time; stop that, or let this user write under "
           "hold/");
    Catalog next(catalog->store());
    if (listings != 0 && std::ranges::includes(all_in(next), all_in(*catalog))) break;
    const Names suspects = names_of(*catalog, [](const auto& object) { return object.is_damaged; });
    read_objects(catalog.emplace(std::move(next)), suspects, on_progress);
  }
  return std::move(*catalog);
}

template <class Name>
void check_small_objects(Catalog& catalog) {
  Store& store = catalog.store();
  for (const Listed& listed : store.list(Name::folder)) {
    const std::string& name = listed.name;
    if (name != head_name && !parse<Name>(name)) continue;
    const std::optional<Error> error = caught([&] { get_object(store, name); }, Errc::corrupt);
    if (bool is_damaged = false; error && store.get(name)) catalog.note_damage(is_damaged, *error);
  }
}

}  // namespace

Catalog survey(Store& store) {
  return settle(Catalog(store), {});
}

Catalog verify(Store& store, const OnProgress& on_progress, const Log& log) {
  Hold hold(store, HoldName::all_bases, {0, UINT64_MAX}, log);
  const OnProgress renewing = [&](const Progress& progress) {
    hold.renew_if_due();
    if (on_progress) on_progress(progress);
  };
  Catalog first(store);
  read_objects(first, all_in(first), renewing);
  Catalog catalog = settle(std::move(first), renewing);
  check_small_objects<OwnHeadName>(catalog);
  check_small_objects<DatabaseName>(catalog);
  check_small_objects<HomeName>(catalog);
  check_small_objects<OriginalName>(catalog);
  check_small_objects<LineageName>(catalog);
  check_small_objects<ReignName>(catalog);
  check_small_objects<YieldName>(catalog);
  check_small_objects<ClockNote>(catalog);
  return catalog;
}

Pruned prune(Store& store, RecordTime since, bool is_dry_run) {
  check_is_archive(store);
  return Pruner(store, since, is_dry_run).run();
}

Pruned prune(Store& store, std::chrono::milliseconds keep, bool is_dry_run) {
  check_is_archive(store);
  return Pruner(store, keep, is_dry_run).run();
}

}  // namespace wharf::archive
