#include "archive/histories.h"

#include <set>

#include "tree/root_record.h"

namespace wharf::archive {
namespace {

// The database of which a stretch's newest base was taken. What is not known is 0.
struct Source {
  DatabaseName name;
  Restoration restoration;
};

// What the archive has of one history without a gap.
struct Stretch {
  End end;
  Path path;
  Point first;
  uint64_t first_serial;
  Source source{};
  std::optional<Lineage> lineage{};  // of its newest base, once that has been read
};

Source source_of(Store& store, const Path& path, std::span<const DatabaseName> databases) {
  if (path.bases.empty()) return {};
  uint64_t id = 0;
  unrecorded(
      "a history of unknown source supersedes no other",
      [&] { id = read_manifest(store, path.bases.back()->name).database_id; }, Errc::corrupt);
  const auto name = std::ranges::find(databases, id, &DatabaseName::id);
  if (name == databases.end()) return {};
  return {*name, read_restoration(store, *name).value_or(Restoration())};
}

Stretch stretch_to(Catalog& catalog, const End& end) {
  Stretch stretch{end, catalog.path_to(end.commit), end.point(), end.serial};
  if (!stretch.path.steps.empty()) {
    const LogName& log = stretch.path.steps.front().object->name;
    stretch.first = {log.tag, log.parent.number};
    stretch.first_serial = log.serial;
  }
  for (const Base* base : stretch.path.bases) {
    if (base->name.commit.number == stretch.first.number) stretch.first = base->name.moment().point();
    stretch.first_serial = std::min(stretch.first_serial, base->name.serial);
  }
  return stretch;
}

// Whether a commit from before the stretch led to it. A higher number does not show that: a copy may have had more commits.
bool descends_from(Catalog& catalog, Stretch& stretch, Point commit, Evidence needed) {
  if (stretch.path.bases.empty()) return needed == Evidence::likelihood;
  Base& base = *stretch.path.bases.back();
  const auto read = [&] { stretch.lineage = read_lineage(catalog.store(), base.name); };
  if (const std::optional<Error> error = stretch.lineage ? std::nullopt : caught(read, Errc::corrupt))
    catalog.note_damage(base.has_damaged_lineage, *error);
  return stretch.lineage && stretch.lineage->has(commit).value_or(needed == Evidence::likelihood);
}

// Whether a restored database had made a commit of its own. Each epoch's first commit stamps the root page.
// An earlier release did not say where those begin, but its restores always skipped.
bool was_written(Catalog& catalog, Base& base, LogPosition inherited) {
  bool is_stamped = false;
  const auto read = [&] {
    const Manifest manifest = read_manifest(catalog.store(), base.name);
    const PartOutline first = check_part(catalog.store(), {base.name.id, 0}, manifest, Depth::outline);
    is_stamped = first.id == tree::root_page &&
                 (inherited != no_position
                      ? first.stamp > inherited
                      : generation_of(manifest.position) < generation_of(first.stamp) + ops::restore_skip);
  };
  if (const std::optional<Error> error = caught(read, Errc::corrupt))
    catalog.note_damage(base.is_damaged, *error);
  return is_stamped;
}

// For a stretch that is only a base. That may be dated far later than its commit, so only a restore's time shows that
// it came after the other's end.
bool was_restored_to_succeed(Catalog& catalog, Stretch& later, const Stretch& earlier,
                             std::span<const Stretch> all, Evidence needed) {
  const auto& [name, restoration] = later.source;
  if (later.path.bases.empty() || restoration.time < earlier.end.time ||
      later.first_serial < earlier.end.serial || later.path.bases.front()->name.times.low < earlier.end.time)
    return false;
  const CommitNumber number = later.first.number;
  const auto follows = [&](const Stretch& other) {
    return other.first.number < number && descends_from(catalog, later, other.first, Evidence::proof);
  };
  const auto is_its_older_base = [&](const Stretch& other) {
    return other.source.name.id == later.source.name.id && follows(other);
  };
  const bool has_written_in_its_place = restoration.first_own != 0 && name.origin != 0 &&
                                        name.origin == earlier.source.name.id &&
                                        number >= restoration.first_own;
  if (has_written_in_its_place || std::ranges::any_of(all, is_its_older_base)) return true;
  if (needed == Evidence::proof)
    return false;  // one base under another name may as well be of a copy for tests
  if (!was_written(catalog, *later.path.bases.back(), restoration.inherited)) return false;
  if (const Path::Step* other = earlier.path.step_with(number))
    return other->object->name.tag != later.end.tag;
  if (number > earlier.end.commit.number) return std::ranges::any_of(all, follows);
  return earlier.first.number == number && earlier.first != later.first;
}

// A history that went another way counts from its first own commit. Until then it may be a copy that is only looked at.
bool parted_after_the_end_of(Catalog& catalog, const Stretch& later, const Stretch& earlier) {
  const auto is_shared = [&](CommitId commit) { return catalog.is_on(earlier.path, commit); };
  const std::vector<Path::Step>& steps = later.path.steps;
  auto step = std::ranges::partition_point(
      steps, [&](const Path::Step& each) { return is_shared(each.object->name.parent); });
  if (step != steps.begin()) --step;
  if (step->object->name.serial <= earlier.end.serial) return false;
  const LogIndex* index = catalog.index_of(*step->object);
  if (index == nullptr) return false;
  const auto own = std::ranges::partition_point(index->commits, is_shared, id_of);
  return own != index->commits.end() && own->time >= earlier.end.time;
}

// Serials and reaches alone do not show it, since archivers that work side by side overtake each other a little.
bool was_in_use_after(const Catalog& catalog, const Stretch& stretch, const End& other) {
  constexpr RecordTime overtaking_max = 10'000;
  const auto is_later_head = [&](const auto& head) {
    return id_of(head.second.last) == stretch.end.commit && head.second.last.time > other.time;
  };
  return (!stretch.path.bases.empty() && stretch.path.bases.back()->name.times.low > other.time) ||
         std::ranges::any_of(catalog.heads(), is_later_head) ||
         stretch.end.time > other.time + overtaking_max;
}

// Its higher numbers may then be those of its own commits, and show no gap.
bool was_restored_beside(const Stretch& later, const Stretch& earlier) {
  const RecordTime time = later.source.restoration.time;
  return time != 0 && time < earlier.end.time && earlier.source.name.id != 0 &&
         earlier.source.name.id != later.source.name.id;
}

bool takes_place_of(Catalog& catalog, Stretch& later, const Stretch& earlier, std::span<const Stretch> all,
                    Evidence needed) {
  const bool follows_gap = later.first.number > earlier.end.commit.number;
  // An epoch has one line of commits, but a database may have been taken back along it.
  if (follows_gap && later.first.epoch == earlier.end.tag && !was_in_use_after(catalog, earlier, later.end))
    return true;
  if (later.first == earlier.end.point() || (follows_gap && !was_restored_beside(later, earlier) &&
                                             descends_from(catalog, later, earlier.end.point(), needed)))
    return later.first_serial >= earlier.end.serial && later.end.serial > earlier.end.serial;
  return later.path.steps.empty() ? was_restored_to_succeed(catalog, later, earlier, all, needed)
                                  : parted_after_the_end_of(catalog, later, earlier);
}

bool has_tag(const Stretch& stretch, uint64_t tag) {
  return stretch.first.epoch == tag || std::ranges::any_of(stretch.path.steps, [&](const auto& step) {
           return step.object->name.tag == tag;
         });
}

// The epochs of a cluster whose operator names the primary. Their numbers come from clocks, so only descent proves their order.
class Reigns {
 public:
  explicit Reigns(Catalog& catalog) : catalog_(catalog), reigns_(names_in<ReignName>(catalog.store())) {}

  // Whether it has a commit of the reign in which `other` ends, and has gone on to another.
  bool has_replaced(Stretch& stretch, const Stretch& other) const {
    const uint64_t own = epoch_of(stretch), others = epoch_of(other);
    return own != 0 && own != others && has_commit_of(stretch, others);
  }
  // The same as far as the notes tell. It may have left its cluster since, and the commits that the two share may have no note.
  bool may_have_replaced(Stretch& stretch, const Stretch& other) const {
    const uint64_t others = epoch_of(other);
    std::set<uint64_t> later;
    for (const ReignName& reign : reigns_) {
      if (others != 0 && reign.epoch > others) later.insert(reign.epoch);
    }
    return has_replaced(stretch, other) ||
           std::ranges::any_of(later, [&](uint64_t epoch) { return has_commit_of(stretch, epoch); });
  }
  bool has_commit_of(Stretch& stretch, uint64_t epoch) const {
    return std::ranges::any_of(reigns_, [&](const ReignName& reign) {
      return reign.epoch == epoch && (has_tag(stretch, reign.tag) ||
                                      descends_from(catalog_, stretch, {reign.tag, 0}, Evidence::proof));
    });
  }

 private:
  uint64_t epoch_of(const Stretch& stretch) const {
    uint64_t epoch = 0;
    for (const ReignName& reign : reigns_) {
      if (reign.tag == stretch.end.tag) epoch = std::max(epoch, reign.epoch);
    }
    return epoch;
  }

  Catalog& catalog_;
  std::vector<ReignName> reigns_;
};

// A replaced primary that returns archives before it hears of its successor, and so seems to be in use. But a primary also
// steps down for one that only may have replaced it.
void drop_those_that_yielded(Store& store, const Reigns& reigns, std::vector<Stretch>& stretches) {
  std::set<CommitId> yielded;
  for (const YieldName& yield : names_in<YieldName>(store)) {
    const auto own =
        std::ranges::find(stretches, yield.last, [](const Stretch& each) { return each.end.commit; });
    const auto is_successor = [&](Stretch& each) {
      return reigns.has_commit_of(each, yield.epoch) && reigns.has_replaced(each, *own);
    };
    if (own != stretches.end() && std::any_of(stretches.begin(), stretches.end(), is_successor))
      yielded.insert(yield.last);
  }
  std::erase_if(stretches, [&](const Stretch& each) { return yielded.contains(each.end.commit); });
}

std::vector<End> unreplaced_among(Catalog& catalog, const std::vector<End>& ends, Evidence needed) {
  if (ends.size() < 2) return ends;
  std::vector<Stretch> stretches;
  stretches.reserve(ends.size());
  for (const End& end : ends) stretches.push_back(stretch_to(catalog, end));
  const Reigns reigns(catalog);
  if (needed == Evidence::likelihood) drop_those_that_yielded(catalog.store(), reigns, stretches);
  if (const std::vector<DatabaseName> databases = names_in<DatabaseName>(catalog.store());
      databases.size() > 1) {
    for (Stretch& stretch : stretches) stretch.source = source_of(catalog.store(), stretch.path, databases);
  }
  std::vector<End> latest;
  for (Stretch& stretch : stretches) {
    // A primary that was replaced may go on for long, and its clock may be ahead. Only a new promotion makes it a successor.
    const auto replaces_it = [&](Stretch& other) {
      return &other != &stretch && takes_place_of(catalog, other, stretch, stretches, needed) &&
             !reigns.may_have_replaced(stretch, other);
    };
    if (std::none_of(stretches.rbegin(), stretches.rend(), replaces_it)) latest.push_back(stretch.end);
  }
  return latest.empty() ? ends : latest;
}

}  // namespace

std::vector<End> latest_among(Catalog& catalog, const std::vector<End>& ends, Evidence needed) {
  std::vector<End> latest = unreplaced_among(catalog, ends, needed);
  for (const OriginalName& original : names_in<OriginalName>(catalog.store())) {
    if (std::ranges::count(latest, original.last, &End::commit) != 0) continue;
    if (const auto end = std::ranges::find(ends, original.last, &End::commit); end != ends.end()) {
      latest.push_back(*end);
      continue;
    }
    // Its status may lag behind the archive, as after a kill. Any later end may then be its own.
    for (const End& end : ends) {
      if (end.commit.number > original.last.number &&
          std::ranges::count(latest, end.commit, &End::commit) == 0)
        latest.push_back(end);
    }
    if (original.is_continued != 0) {
      for (LogObject* log : catalog.logs_after(original.last)) {
        const LogIndex* index = catalog.index_of(*log);
        if (index == nullptr) continue;
        const Moment* inside = index->find(original.last.number);
        const Moment& last = inside != nullptr ? *inside : index->header.parent;
        latest.push_back(
            {original.last, last.tag, log->name.serial, last.time, last.position, log->name.odometer});
        break;
      }
    }
  }
  return latest;
}

std::vector<End> idle_beside(Catalog& catalog, CommitId commit, RecordTime time) {
  std::set<CommitId> resumed;
  for (const LogObject& log : catalog.logs()) {
    if (log.name.times.low >= time) resumed.insert(log.name.parent);
  }
  for (const Base& base : catalog.bases()) {
    if (base.name.times.low >= time) resumed.insert(base.name.commit);
  }
  for (const auto& [name, head] : catalog.heads()) {
    if (head.last.time >= time) resumed.insert(id_of(head.last));
  }
  std::vector<End> idle;
  const auto consider = [&](CommitId other, const auto& name) {
    if (name.times.high >= time || other == commit || resumed.erase(other) == 0) return;
    const Stretch stretch = stretch_to(catalog, {commit});
    const bool may_lead_there = other.number < commit.number &&
                                (stretch.first.number >= other.number || catalog.is_on(stretch.path, other));
    const auto came_sooner = [&](const LogObject* log) { return log->name.times.high < time; };
    if (!may_lead_there && std::ranges::none_of(catalog.logs_after(other), came_sooner))
      idle.push_back({other, name.tag, name.serial, name.times.high});
  };
  for (const LogObject& log : catalog.logs()) consider(log.name.last, log.name);
  for (const Base& base : catalog.bases()) consider(base.name.commit, base.name);
  return idle;
}

std::vector<RecordTime> times_of_rivals(Catalog& catalog, const Moment& commit,
                                        const std::function<bool(CommitId)>& is_own) {
  std::vector<RecordTime> times;
  for (const End& end : catalog.ends()) {
    if (end.commit.number > commit.number && is_own(end.commit)) continue;
    if (end.commit != id_of(commit) && end.time > commit.time) times.push_back(end.time);
  }
  return times;
}

}  // namespace wharf::archive
