#include "host/copy_server.h"

#include "base/hooks.h"
#include "history/history.h"

namespace wharf::cluster {
namespace {

constexpr Time landmark_gap = std::chrono::seconds(10);
constexpr Time client_patience = std::chrono::minutes(1);

Time time_now() {
  return Time(platform::now() / platform::microsecond);
}

replica::CopyBasis basis_of(const CopyWish& wish) {
  if (wish.basis.size() != sizeof(replica::CopyBasis)) throw Refused("its request is damaged");
  return load<replica::CopyBasis>(wish.basis.data());
}

// A standby that restarts goes back to what it had last noted, and may then have less than when the copy began.
bool covers(const replica::CopyBasis& has, const replica::CopyBasis& needed) {
  return has.own == needed.own && has.staged_end >= needed.staged_end &&
         has.staged.place.number >= needed.staged.place.number;
}

}  // namespace

CopyServer::CopyServer(const std::string& directory, Handle& handle, replica::Replica& replica,
                       uint64_t bytes_per_second, std::function<void()> ring, Log log)
    : handle_(handle),
      replica_(replica),
      bytes_per_second_(bytes_per_second),
      ring_(std::move(ring)),
      log_(std::move(log)),
      landmarks_(directory, replica.confirms_alone() ? std::optional(replica.last().term) : std::nullopt) {}

std::optional<CopyPart> CopyServer::read(const Name& standby, const CopyWish& wish, size_t bytes_max) try {
  Client& client = clients_[standby];
  const auto goes_on = [&] {
    const replica::CopySource& source = client.copy.value().source();
    return wish.at.point == point_of(source.point.place) && wish.at.offset < source.page_count &&
           covers(basis_of(wish), client.counts_on);
  };
  if (!client.copy || (!goes_on() && wish != client.first_wish)) begin(standby, client, wish, bytes_max);
  const PageId first = goes_on() ? wish.at.offset : 0;
  client.reach(first);
  return client.copy->part_at(first);
} catch (const std::exception&) {
  clients_.erase(standby);
  hold_log();
  throw;
}

std::optional<CopyPart> CopyServer::read_ahead(const Name& standby) {
  const auto found = clients_.find(standby);
  if (found == clients_.end()) return std::nullopt;
  Client& client = found->second;
  std::optional<CopyPart> part = client.copy ? client.copy->next_part() : std::nullopt;
  if (part) client.reach(part->at.offset);
  return part;
}

// The landmark stays, so the next copy builds on what the standby has staged.
void CopyServer::abandon(const Name& standby) {
  const auto found = clients_.find(standby);
  if (found == clients_.end() || !found->second.copy) return;
  clients_.erase(found);
  hold_log();
}

void CopyServer::Client::reach(PageId part) {
  if (part <= asked) return;
  asked = part;
  progressed_at = time_now();
}

void CopyServer::begin(const Name& standby, Client& client, const CopyWish& wish, size_t bytes_max) {
  const replica::CopyBasis basis = basis_of(wish);
  const bool has_database = basis.own != replica::CopyPoint();
  const Fate fate = has_database ? fate_of(basis.own) : Fate::confirmed;
  // To count it as held could overwrite the only copy of a confirmed commit.
  if (fate == Fate::unknown) {
    throw Refused("it no longer knows whether it has " + to_string(point_of(basis.own.place)) +
                  ", which is the standby's last. If that standby was never the primary, or ahead of this "
                  "one, give it an empty folder");
  }
  if (fate != Fate::confirmed) throw Parted(point_of(basis.own.place));

  client.copy.reset();
  client.needs_log_after = replica_.confirmed().number;
  hold_log();
  auto sender = std::make_unique<replica::CopySender>(handle_, replica_);
  const replica::CopySource& source = sender->source();
  add_landmark(source.point, source.position);
  landmark_due_ = {};
  last_landmark_ = 0;

  replica::CopySince since;
  if (has_database) since.own = position_by(basis.own).value_or(no_position);
  if (basis.staged_end != 0 && holds(basis.newest)) since.staged = position_by(basis.staged);
  since.staged_end = std::min<uint64_t>(basis.staged_end, source.page_count);
  log_(concat("sending '", standby, "' ", since.staged ? "the rest of " : "",
              since.own == no_position ? "a copy of every page" : "a copy of the pages that have changed"));
  client.first_wish = wish;
  client.counts_on = since.staged ? basis : replica::CopyBasis{.own = basis.own};
  client.asked = 0;
  client.progressed_at = time_now();
  client.copy.emplace(std::move(sender), since, bytes_max, bytes_per_second_, ring_);
}

Fate CopyServer::fate_of(const replica::CopyPoint& point) {
  const auto find = [&](const History& history) { return history.find({point.tag, point.place.number}); };
  return handle_.ask_history(find).fate;
}

// A position before which no later commit has changed a page. The kept log knows one exactly, and outlasts a relay's landmarks.
std::optional<LogPosition> CopyServer::position_by(const replica::CopyPoint& point) {
  if (replica_.place_of(point.place.number) == point.place) {
    if (const std::optional<LogPosition> end = replica_.end_of(point.place.number)) return end;
  }
  const Landmarks::Landmark* landmark = landmarks_.find(point.place.number);
  return landmark != nullptr && holds(landmark->point) ? std::optional(landmark->position) : std::nullopt;
}

// The log is held until the standby is no further behind than the commits of one such call.
void CopyServer::tend(const Status& status) {
  const Time now = time_now();
  if (status.role != Role::primary && status.role != Role::opening) clients_.clear();
  for (auto& [name, client] : clients_) {
    const auto found = status.standbys.find(name);
    const uint64_t synced = found == status.standbys.end() ? 0 : found->second.synced;
    if (synced < (client.copy ? client.copy->source().point.place.number : client.needs_log_after + 1))
      continue;
    client.copy.reset();
    client.needs_log_after = synced;
    client.progressed_at = now;
  }
  std::erase_if(clients_, [&](const auto& each) {
    const Client& client = each.second;
    return now - client.progressed_at > client_patience ||
           (!client.copy && client.needs_log_after >= last_tended_);
  });
  last_tended_ = replica_.confirmed().number;
  hold_log();
  if ((now >= landmark_due_ || sometimes("copy.early_landmark")) && last_tended_ != last_landmark_)
    add_landmark();
}

double CopyServer::share_sent_to(const Name& standby) const {
  const auto found = clients_.find(standby);
  if (found == clients_.end() || !found->second.copy) return 0;
  return static_cast<double>(found->second.asked) / found->second.copy->source().page_count;
}

void CopyServer::hold_log() {
  std::optional<CommitNumber> lowest;
  for (const auto& [name, client] : clients_)
    lowest = std::min(lowest.value_or(client.needs_log_after), client.needs_log_after);
  replica_.hold_log_after(lowest);
}

void CopyServer::add_landmark() {
  landmark_due_ = time_now() + landmark_gap;
  const Handle::LanePtr lane = handle_.lane();
  const LogPosition position = lane->pin(Start::durable);
  const wharf::Point point = lane->point();
  const std::optional<replica::Place> place = replica_.place_of(point.number);
  if (!place) return;
  add_landmark({*place, point.epoch}, position);
  last_landmark_ = point.number;
  if (replica_.confirms_alone()) landmarks_.save(replica_.last().term);
}

void CopyServer::add_landmark(const replica::CopyPoint& point, LogPosition reached) {
  const std::optional<LogPosition> end = replica_.end_of(point.place.number);
  landmarks_.add({point, end.value_or(reached), end.has_value()});
}

}  // namespace wharf::cluster
