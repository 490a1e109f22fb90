#include "check/checker.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "base/fail.h"
#include "check/model.h"

namespace wharf::sim {
namespace {

constexpr size_t candidates_max = 20'000;

// Everything that the engine put at one position.
struct Group {
  std::vector<const Record*> commits;  // more than one only if the others changed nothing
  std::vector<const Record*> readers;
  Tick first_known = never;
  Tick last_known = 0;
  Tick commit_called = 0;  // of the earliest commit
};

struct Candidate {
  std::vector<bool> settled;  // for each undetermined commit, whether it has been run or ruled out
  Model model;
  Tick lost_since = never;  // the model has a commit that an onlooker's latest snapshot lacked at that time
  auto operator<=>(const Candidate&) const = default;  // NOLINT(modernize-use-nullptr): a false alarm
};

using Candidates = std::set<Candidate>;

class EpochChecker {
 public:
  EpochChecker(const History& history, size_t epoch) : durable_(history.durable_by_epoch()[epoch]) {
    for (const Record& record : history.records()) {
      if (record.epoch == epoch) add(record);
    }
  }

  // Turns the states that the epoch may start from into those that the next one may.
  Verdict run(std::set<Model>& states) {
    for (const Model& model : states) candidates_.insert({std::vector<bool>(undetermined_.size()), model});
    for (const auto& [position, group] : groups_) {
      if (!try_undetermined(position, group.first_known)) return {.complete = false};
      if (position > durable_) keep(states);
      advance(position, group);
      if (candidates_.empty()) return {concat("at position ", position_text(position), ", ", complaint_)};
      if (position == durable_) states.clear();
      if (position >= durable_) keep(states);
    }
    if (!try_undetermined(UINT64_MAX, never)) return {.complete = false};
    keep(states);
    return {};
  }

 private:
  void add(const Record& record) {
    if (record.snapshot) {
      Group& group = groups_[*record.snapshot];
      group.readers.push_back(&record);
      group.first_known = std::min(group.first_known, record.began);
      group.last_known = std::max(group.last_known, record.began);
    }
    if (record.outcome == Record::undetermined) undetermined_.push_back(&record);
    if (record.outcome == Record::ordered && record.position != record.snapshot) {
      Group& group = groups_[record.position];
      group.commit_called =
          group.commits.empty() ? record.commit_called : std::min(group.commit_called, record.commit_called);
      group.commits.push_back(&record);
      group.first_known = std::min(group.first_known, record.commit_ended);
      group.last_known = std::max(group.last_known, record.commit_ended);
    }
  }

  void keep(std::set<Model>& states) const {
    for (const Candidate& candidate : candidates_) {
      if (candidate.lost_since == never) states.insert(candidate.model);
    }
  }

  // A commit that had ended cannot be ordered after one that was called later.
  void settle_before(Tick called, Candidate& candidate) const {
    for (size_t index = 0; index < undetermined_.size(); ++index) {
      if (undetermined_[index]->commit_ended < called) candidate.settled[index] = true;
    }
  }

  // Adds the candidates in which undetermined commits come at or before `position`.
  bool try_undetermined(Position position, Tick first_known) {
    std::vector<const Candidate*> pending;
    for (const Candidate& candidate : candidates_) pending.push_back(&candidate);
    while (!pending.empty() && candidates_.size() <= candidates_max) {
      const Candidate& from = *pending.back();
      pending.pop_back();
      for (size_t index = 0; index < undetermined_.size(); ++index) {
        const Record& record = *undetermined_[index];
        if (from.settled[index] || record.position_floor >= position || record.commit_called > first_known ||
            record.settled_at < position)
          continue;
        Candidate next = from;
        if (next.model.commit(record)) continue;
        next.settled[index] = true;
        if (record.lost_beyond < position) next.lost_since = std::min(next.lost_since, record.lost_since);
        settle_before(record.commit_called, next);
        if (const auto [added, is_new] = candidates_.insert(std::move(next)); is_new)
          pending.push_back(&*added);
      }
    }
    return pending.empty();
  }

  void advance(Position position, const Group& group) {
    const Candidates before = std::exchange(candidates_, {});
    best_progress_ = -1;
    for (const Candidate& from : before) {
      for (size_t first = 0; first < std::max<size_t>(1, group.commits.size()); ++first) {
        Candidate candidate = from;
        if (!explains(group, first, candidate.model)) continue;
        if (candidate.lost_since < (position <= durable_ ? never : group.last_known)) {
          best_progress_ = progress_;
          complaint_ = "a commit took effect that an onlooker's latest snapshot had lacked";
          continue;
        }
        settle_before(group.commit_called, candidate);
        candidates_.insert(std::move(candidate));
      }
    }
  }

  // Runs the group on the model, taking its commit number `first` as the one that made the position.
  bool explains(const Group& group, size_t first, Model& model) {
    progress_ = 0;
    if (!group.commits.empty()) {
      const Record& record = *group.commits[first];
      if (Model after = model;
          record.settled_at < record.position && !after.commit(record) && after != model) {
        complain(record, concat("was not seen at ", position_text(record.settled_at), ", after its death"));
        return false;
      }
      if (!agrees(record, model.commit(record), "committed, but its reads no longer held")) return false;
    }
    for (size_t index = 0; index < group.commits.size(); ++index) {
      if (index != first && !changes_nothing(*group.commits[index], model)) return false;
    }
    return std::ranges::all_of(group.readers, [&](const Record* record) {
      if (!agrees(*record, model.observe(*record), "read what its snapshot does not hold")) return false;
      return record->outcome != Record::ordered || record->position != record->snapshot ||
             changes_nothing(*record, model);
    });
  }

  bool changes_nothing(const Record& record, const Model& model) {
    Model after = model;
    if (!agrees(record, after.commit(record), "committed, but its reads no longer held")) return false;
    if (after != model) complain(record, "wrote, but its commit has no position of its own");
    return after == model;
  }

  bool agrees(const Record& record, const std::optional<Model::Mismatch>& mismatch, const char* fault) {
    if (!mismatch) return ++progress_, true;
    if (progress_ > best_progress_) {
      complain(record, concat(fault, ": ", to_string(mismatch->recorded),
                              ", where the model has: ", to_string(mismatch->expected)));
    }
    return false;
  }

  // The candidate that got furthest gives the most telling complaint.
  void complain(const Record& record, const std::string& fault) {
    if (progress_ <= best_progress_) return;
    best_progress_ = progress_;
    complaint_ = concat("transaction ", record.id, " of p", record.process, " ", fault);
  }

  Position durable_;
  std::map<Position, Group> groups_;
  std::vector<const Record*> undetermined_;
  Candidates candidates_;
  int progress_ = 0;
  int best_progress_ = -1;
  std::string complaint_;
};

}  // namespace

Verdict judge(const History& history) {
  std::set<Model> states{Model(history.tables(), history.keys())};
  std::vector<std::set<Model>> after_each;
  for (size_t epoch = 0; epoch < history.durable_by_epoch().size(); ++epoch) {
    if (epoch != 0) states = after_each[history.parent_of(epoch)];
    Verdict verdict = EpochChecker(history, epoch).run(states);
    if (!verdict.violation.empty() || !verdict.complete) return verdict;
    after_each.push_back(std::exchange(states, {}));
  }
  return {};
}

}  // namespace wharf::sim
