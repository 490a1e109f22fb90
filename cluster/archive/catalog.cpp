#include "archive/catalog.h"

namespace wharf::archive {

std::span<const Path::Step> Path::steps_after(CommitNumber number) const {
  return {std::ranges::upper_bound(steps, number, {}, [](const Step& step) { return step.numbers.high; }),
          steps.end()};
}

const Path::Step* Path::step_with(CommitNumber number) const {
  const std::span<const Step> later = steps_after(number - 1);
  return !later.empty() && later.front().numbers.has(number) ? &later.front() : nullptr;
}

template <class Name>
void Catalog::list(const std::function<void(const Name&, const Listed&)>& visit) {
  for (const Listed& listed : store_.list(Name::folder)) {
    if (const std::optional<Name> name = parse<Name>(listed.name)) visit(*name, listed);
    if (parse<PartialName>(listed.name)) partial_files_.push_back(listed);
  }
}

// Each kind is read before those that are written before it, so that an archiver at work makes nothing look missing.
Catalog::Catalog(Store& store) : store_(store) {
  const auto add_head = [&](const std::string& name) {
    if (const std::optional<Head> head = read_head(store, name)) heads_[name] = *head;
  };
  add_head(head_name);
  list<OwnHeadName>([&](const OwnHeadName& /*name*/, const Listed& listed) {
    if (listed.name != spelled(version_guard)) add_head(listed.name);
  });
  list<BaseName>([&](const BaseName& name, const Listed& /*listed*/) { bases_.push_back({name}); });
  list<PartName>([&](const PartName& name, const Listed& listed) { parts_[name.base].push_back(listed); });
  list<LineageName>([&](const LineageName& name, const Listed& listed) { lineages_[name.base] = listed; });
  list<LogName>([&](const LogName& name, const Listed& listed) {
    if (name.parent.number < name.last.number) logs_.push_back({name, listed.bytes});
  });
  std::ranges::stable_sort(bases_, {}, [](const Base& base) { return base.name.commit.number; });
  std::ranges::stable_sort(logs_, {}, [](const LogObject& log) { return log.name.parent.number; });
  for (const LogObject& log : logs_)
    reached_.push_back(std::max(reached_.empty() ? 0 : reached_.back(), log.name.last.number));
  for (Base& base : bases_) {
    const std::vector<Listed>& parts = parts_[base.name.id];
    for (const Listed& part : parts) base.bytes += part.bytes;
    if (parts.size() >= base.name.parts) continue;
    base.is_damaged = true;
    if (!store.get(spelled(base.name))) continue;  // it is being pruned
    damage_.push_back(concat(store.place_of(spelled(base.name)), ": lacks ", base.name.parts - parts.size(),
                             " of its ", base.name.parts, " parts"));
  }
}

void Catalog::note_damage(bool& is_damaged, const Error& error) {
  if (!std::exchange(is_damaged, true)) damage_.emplace_back(error.what());
}

const LogIndex* Catalog::index_of(LogObject& object) {
  if (object.is_damaged) return nullptr;
  const auto read = [&] {
    object.index = std::make_unique<LogIndex>(LogReader(store_, object.name, Depth::outline).index());
  };
  if (const std::optional<Error> error = object.index ? std::nullopt : caught(read, Errc::corrupt))
    note_damage(object.is_damaged, *error);
  return object.index.get();
}

Point Catalog::point_of(CommitId commit, uint64_t tag) {
  tree::Nonce nonce = 0;
  const auto look = [&] {
    for (const Base& base : bases_) {
      if (nonce == 0 && base.name.commit == commit && !base.is_damaged)
        nonce = read_manifest(store_, base.name).nonce;
    }
    for (LogObject* log : logs_with(commit.number)) {
      if (nonce == 0 && has(*log, commit) && index_of(*log) != nullptr)
        nonce = log->index->nonce_of(commit.number);
    }
  };
  unrecorded("a point is good without its nonce", look, Errc::corrupt, Errc::io, Errc::incompatible);
  return {tag ^ nonce, commit.number};
}

std::vector<LogObject*> Catalog::logs_with(CommitNumber number) {
  std::vector<LogObject*> found;
  for (size_t at = std::ranges::lower_bound(reached_, number) - reached_.begin();
       at < logs_.size() && logs_[at].name.parent.number < number; ++at) {
    if (logs_[at].name.last.number >= number) found.push_back(&logs_[at]);
  }
  return found;
}

// The commit's number is one of the object's.
bool Catalog::has(LogObject& object, CommitId commit) {
  if (commit.number == object.name.last.number) return commit == object.name.last;
  const LogIndex* index = index_of(object);
  const Moment* found = index != nullptr ? index->find(commit.number) : nullptr;
  return found != nullptr && found->digest == commit.digest;
}

std::vector<LogObject*> Catalog::logs_after(CommitId commit) {
  std::vector<LogObject*> found = logs_with(commit.number + 1);
  std::erase_if(found, [&](LogObject* log) {
    if (log->is_damaged) return true;
    return log->name.parent.number == commit.number ? log->name.parent != commit : !has(*log, commit);
  });
  return found;
}

Path Catalog::path_to(CommitId last) {
  Path path{.last = last};
  for (CommitId commit = last;;) {
    std::vector<LogObject*> logs = logs_with(commit.number);
    std::stable_partition(logs.begin(), logs.end(),
                          [&](const LogObject* log) { return log->name.last == commit; });
    const auto found =
        std::ranges::find_if(logs, [&](LogObject* log) { return !log->is_damaged && has(*log, commit); });
    if (found == logs.end()) break;
    path.steps.push_back({*found, {(*found)->name.parent.number, commit.number}});
    commit = (*found)->name.parent;
  }
  std::ranges::reverse(path.steps);
  const size_t damage_before = damage_.size();
  for (Base& base : bases_) {
    if (!base.is_damaged && is_on(path, base.name.commit)) path.bases.push_back(&base);
  }
  return damage_.size() == damage_before ? path : path_to(last);
}

bool Catalog::is_on(const Path& path, CommitId commit) {
  if (const Path::Step* step = path.step_with(commit.number)) return has(*step->object, commit);
  return commit == (path.steps.empty() ? path.last : path.steps.front().object->name.parent);
}

std::vector<End> Catalog::ends() {
  return settled([&] { return find_ends(); });
}

std::vector<End> Catalog::find_ends() {
  std::vector<CommitId> parents;
  for (const LogObject& log : logs_) {
    if (!log.is_damaged) parents.push_back(log.name.parent);
  }
  std::ranges::sort(parents);
  std::map<CommitId, End> found;
  const auto consider = [&](const End& end) {
    if (std::ranges::binary_search(parents, end.commit) || !logs_after(end.commit).empty()) return;
    End& known = found.try_emplace(end.commit, end).first->second;
    known.serial = std::max(known.serial, end.serial);
    known.time = std::max(known.time, end.time);
    known.odometer = std::max(known.odometer, end.odometer);
  };
  for (const LogObject& log : logs_)
    consider({log.name.last, log.name.tag, log.name.serial, log.name.times.high, log.name.positions.high,
              log.name.odometer});
  for (const Base& base : bases_)
    consider({base.name.commit, base.name.tag, base.name.serial, base.name.times.high,
              base.name.positions.high, base.name.odometer});
  for (const auto& [name, head] : heads_)
    consider({id_of(head.last), head.last.tag, head.serial, std::max(head.last.time, head.reach.time),
              head.last.position, head.odometer.milliseconds});
  std::vector<End> ends;
  ends.reserve(found.size());
  for (const auto& [commit, end] : found) ends.push_back(end);
  std::ranges::stable_sort(ends, {}, &End::serial);
  return ends;
}

void check_is_archive(Store& store) {
  if (names_in<DatabaseName>(store).empty() && store.list(BaseName::folder).empty())
    fail(Errc::not_found, store.place(), "holds no archive");
}

}  // namespace wharf::archive
