#include "host/real_engine.h"

#include <charconv>

#include "api/state.h"
#include "commit/rollback_watch.h"
#include "files/file_header.h"
#include "files/quorum_file.h"
#include "host/glance.h"
#include "host/log_end_note.h"
#include "replica/tap.h"
#include "tree/host_list_room.h"

namespace wharf::cluster {
namespace {

replica::Place place_of(const Point& point) {
  return {point.term, point.number, point.digest};
}

auto refusing(const auto& work) try { return work(); } catch (const Error& error) {
  throw Refused(error.what());
}

}  // namespace

std::string page_format() {
  return std::to_string(format_version);
}

RealEngine::RealEngine(std::string path, std::string directory, EngineOptions options)
    : path_(std::move(path)), directory_(std::move(directory)), options_(std::move(options)) {
  if (has_database_at(path_)) open();
}

Handle& RealEngine::handle() const {
  return Database::State::engine_behind(database_.value()).handle();
}

void RealEngine::open() {
  options_.handle.create = false;
  options_.handle.local_reads = true;
  Location location(path_);
  location.is_for_relay = true;
  database_ = Database::State::open(location, options_.handle);
  database_id_ = glance_at(*database_).database;
  replica_.emplace(handle(), options_.is_fallback,
                   [this] { replica::CopyReceiver(directory_, &handle(), {}).discard(); });
  if (options_.is_fallback) return;
  if (has_outlived_quorum()) remove_outer_marks(location.path, &handle().files().main());
  if (replica_->has_quorum() || read_quorum_file(location.path, &handle().files().main()))
    join_quorum(database_id_);
  if (!options_.installs_later && has_interrupted_installation()) {
    receiver().install_into(*replica_);
    receiver_.reset();
  }
  if (receiver().next() == 0) receiver_.reset();  // making it has removed whatever an earlier copy left
  confirm_all();
  note_features();
  if (options_.sets_log_keep && has_history()) keep_log();
  if (ring_) start_ringing(ring_, log_);
}

void RealEngine::join_quorum(const std::string& database_id) {
  uint64_t id = 0;
  const char* const end = database_id.data() + database_id.size();
  if (database_id.empty() || std::from_chars(database_id.data(), end, id, 16).ptr != end)
    throw Refused("'" + database_id + "' is no database's id");
  await_installation();
  write_quorum_file(path_, replica_ ? &handle().files().main() : nullptr, id);
  if (replica_) replica_->join_quorum();
  has_quorum_ = true;
  stop_leading();
}

bool RealEngine::mark_machine() const {
  return write_outer_marks(handle().files().main(), handle().log().region().header().database_id,
                           has_quorum_);
}

void RealEngine::mark_term() {
  const Handle::LanePtr lane = handle().lane();
  lane->pin(Start::durable);
  write_epoch_marks(handle().files().main(), lane->point().epoch);
}

bool RealEngine::has_outlived_quorum() const {
  const platform::File& main = handle().files().main();
  if (replica_.value().has_quorum() || !has_history() || platform::size_of(quorum_file_path(main.path())))
    return false;
  const std::optional<uint64_t> tag = read_epoch_mark(main);
  const auto find = [&](const History& history) {
    const bool has_it = history.search([&](const Epoch& term) { return term.tag == tag; }).has_value();
    return Finding{has_it ? Fate::confirmed : Fate::absent};
  };
  Fate fate = Fate::unknown;
  if (tag)
    unrecorded(
        "the quorum may mend the history", [&] { fate = handle().ask_history(find).fate; }, Errc::corrupt);
  return fate == Fate::confirmed;
}

void RealEngine::start_ringing(std::function<void()> ring, CopyServer::Log log) {
  ring_ = std::move(ring);
  log_ = std::move(log);
  if (!replica_) return;
  copies_.emplace(directory_, handle(), *replica_, options_.copy_bytes_per_second, ring_, log_);
  background_check_.emplace(handle(), options_.check_bytes_per_second);
  if (has_interrupted_installation()) begin_installation();
}

void RealEngine::stop_ringing() {
  ring_ = {};
  forwarding_.reset();
  copies_.reset();
}

Forwarding* RealEngine::forwarding() {
  if (!forwarding_ && replica_ && has_quorum_ && ring_)
    forwarding_.emplace(Database::State::engine_behind(database_.value()), *replica_, ring_);
  return forwarding_ ? &*forwarding_ : nullptr;
}

bool RealEngine::poll_news(const std::function<bool()>& has_input) {
  return has_quorum_ && replica_ &&
         replica_->poll_news([&] { return has_input() || (forwarding_ && forwarding_->has_requests()); });
}

uint32_t RealEngine::await_news(uint32_t seen, Time longest) const {
  return replica_.value().await_news(seen, std::chrono::nanoseconds(longest).count());
}

void RealEngine::tend(const Status& status) {
  // A copy whose installation failed counts as an empty disk, and an election may be waiting for this one.
  if (status.role == Role::electing && has_interrupted_installation()) begin_installation();
  if (!has_history()) return;
  keep_log();
  note_features();
  renew_term_if_due();
  copies_.value().tend(status);
}

void RealEngine::note_lost_link() {
  has_lost_link_ |= confirms_alone() || takes_writes();
  renew_term_if_due();
}

// A link that keeps failing must not push older terms out of the history within hours. So after a burst, the next waits.
void RealEngine::renew_term_if_due() {
  constexpr platform::Nanos interval = 60 * platform::second, burst = 32;
  if (!has_lost_link_ || !has_history() || platform::now() < next_renewal_) return;
  renew_epoch(handle().log().region());
  has_lost_link_ = false;
  next_renewal_ = std::max(next_renewal_, platform::now() - burst * interval) + interval;
}

// Pages arrive without the flags that the root needs for them. Any snapshot looks for that.
void RealEngine::note_features() {
  if (has_history()) (void)database_.value().snapshot(Freshness::at_least(Ticket()));
}

void RealEngine::keep_log() {
  const uint64_t bytes =
      options_.log_keep_bytes.value_or(replica::usual_log_keep_bytes(handle(), replica::KeptFor::standbys));
  if (bytes != log_keep_bytes_) replica_->set_log_keep_bytes(bytes);
  log_keep_bytes_ = bytes;
}

void RealEngine::note_primary(const std::string& address, uint64_t confirmed_there) {
  if (replica_) replica_->note_primary(address, confirmed_there);
}

bool RealEngine::has_lost_database() const {
  return replica_ && !handle().files().main().has_its_name();
}

double RealEngine::share_received() const {
  if (installation_) return 1;
  if (!receiver_ || receiver_->next() == 0) return 0;
  return static_cast<double>(receiver_->next()) / receiver_->source().page_count;
}

// A host may have missed any number of promotions, or have forgotten an earlier cluster. Only a clock can put it after those.
uint64_t term_by_clock() {
  return static_cast<uint64_t>(std::max<int64_t>(platform::file_time_now() / platform::millisecond, 0));
}

void RealEngine::found(uint64_t term, std::string_view host_list) {
  keep_log();
  replica_.value().begin_term(term, replica::Confirming::alone, host_list);
}

size_t RealEngine::host_list_bytes_max() const {
  return handle().body_bytes() - tree::host_list_offset;
}

void RealEngine::commit_host_list(std::string_view bytes) {
  replica_.value().commit_host_list(bytes);
  confirm_all();
}

void RealEngine::settle() {
  confirm_all();
  replica_.value().settle_confirmed();
}

void RealEngine::leave() {
  if (!has_history() || (!has_quorum() && !allows_writes()))
    fail(Errc::invalid_argument, path_, "is not the primary; promote it first");
  remove_quorum_file(handle().files().main());
  replica_.value().leave();
}

void RealEngine::check_may_lead() const {
  if (!has_history())
    fail(Errc::invalid_argument, path_, "has no whole copy, so it cannot become the primary");
}

std::string RealEngine::promote(uint64_t term, std::string_view host_list) {
  check_may_lead();
  const bool was_primary = replica_.value().confirms_alone();
  const replica::Place last = replica_->last();
  receiver().discard();
  receiver_.reset();
  try {
    replica_->begin_term(term, replica::Confirming::alone, host_list);
  } catch (const Error& error) {
    if (!replica_->confirms_alone()) throw;
    fail(Errc::outcome_unknown, path_,
         "may be the primary now, so promote no other host; see `wharf cluster status`: ", error.what());
  }
  if (was_primary) return "This host is the primary already, and now outranks any that was promoted before.";
  return concat("This host is the primary now, with the commits up to ", last.number, ".");
}

void RealEngine::stop_writers() {
  if (!allows_writes()) fail(Errc::invalid_argument, path_, "is not the primary");
  is_draining_ = is_handing_over_ = true;
  shut_as_primary();
  replica_.value().allow_writes(false);
  confirm_all();
}

void RealEngine::suspend() {
  is_draining_ = true;
  allow_writes(false);
  hold_writes();
  confirm_all();
}

// One that stops its writers, and leads on, is in the same doubt as before.
bool RealEngine::may_be_replaced() const {
  if (!replica_) return false;
  return replica_->mode() == NodeMode::shut_primary ||
         (is_draining_ && !has_quorum() && !replica_->is_opened_as_primary());
}

// A primary that is shut lets its standbys go, or their answers to its roll call would say that they have a primary.
bool RealEngine::keeps_links(uint64_t term) const {
  return term >= known_term_ && (is_handing_over_ || !may_be_replaced());
}

// Where standbys may lag, they are sent only what is confirmed.
void RealEngine::confirm_all() {
  if (has_history() && !has_quorum() && !replica_->confirms_alone())
    replica_->confirm(replica_->last().number);
}

// A primary that confirms alone would use the numbers of unsynced commits again after a crash.
Point RealEngine::last() const {
  if (installation_) return installation_->before().last;
  if (!has_history()) return {};
  return allows_writes() ? confirmed() : point_of(replica_->last());
}

uint64_t RealEngine::durable() const {
  if (installation_) return installation_->before().durable;
  return has_history() ? replica_->durable() : 0;
}

Point RealEngine::confirmed() const {
  if (installation_) return installation_->before().confirmed;
  return has_history() ? point_of(replica_->confirmed()) : Point();
}

// Commit 0 stands for rows that are in no log, and a host with no database names it too. So that needs a copy. So does the commit at
// which a lone database became a node: a bulk load changes pages with no commit, so other files that end there may lack them.
Point RealEngine::kept() const {
  if (installation_) return confirmed();
  if (!has_history()) return {};
  const replica::Place kept = replica_->kept();
  if (kept.number != 0 && kept.term != 0) return point_of(kept);
  if (!first_ || first_->number <= kept.number) {
    first_.reset();
    for (const replica::Shipped& commit : replica_->read_commits(kept.number, 1))
      first_ = point_of(commit.place);
  }
  return first_.value_or(point_of(replica_->kept()));
}

Point RealEngine::lost_end() const {
  if (installation_) return installation_->before().lost_end;
  return replica_ && !has_history() ? read_log_end(directory_, database_id_) : Point();
}

// Before a copy replaces an older history, CopyServer checks that by its tag.
Holds RealEngine::holds(const Point& point) const {
  if (installation_) return point.number <= last().number ? Holds::by_term : Holds::no;
  if (!has_history()) return Holds::no;
  if (point.number == 0) return Holds::by_term;
  const replica::Holds holds = replica_->holds(place_of(point));
  if (holds == replica::Holds::too_old) return Holds::by_term;
  return holds == replica::Holds::yes ? Holds::yes : Holds::no;
}

std::vector<Commit> RealEngine::read_commits(uint64_t after, size_t bytes_max) const {
  std::vector<Commit> commits;
  const uint64_t end = last().number;
  if (after == 0 || after >= end || after < kept().number) return commits;
  for (replica::Shipped& each : replica_->read_commits(after, bytes_max)) {
    if (each.place.number <= end) commits.push_back({point_of(each.place), std::move(each.bytes)});
  }
  return commits;
}

void RealEngine::append(std::span<const Commit> commits) {
  if (!has_history()) throw Refused("it sent commits to a host that needs a copy");
  end_fallback();
  std::vector<replica::Shipped> shipped;
  shipped.reserve(commits.size());
  for (const Commit& commit : commits) shipped.push_back({place_of(commit.point), commit.bytes});
  if (receiver_) refusing([&] { receiver_->discard(); });  // the log has made that copy needless
  receiver_.reset();
  const std::optional<Error> failure =
      caught([&] { replica_->append(shipped); }, Errc::corrupt, Errc::busy, Errc::no_space, Errc::io,
             Errc::interrupted, Errc::limit_exceeded);
  confirm_all();
  if (failure && failure->code() == Errc::no_space && has_quorum_) throw LacksRoom(failure->what());
  if (failure) throw Refused(failure->what());
}

void RealEngine::undo_to(uint64_t number) {
  if (!has_quorum()) throw Parted(last());
  end_fallback();
  refusing([&] {
    // What follows that commit differs from a later primary's log, and so was never confirmed.
    const std::optional<replica::Place> goal = replica_.value().place_of(number);
    note_log_end(directory_, database_id_, goal ? point_of(*goal) : last());
    replica_->undo_to(number);
  });
}

void RealEngine::confirm(uint64_t number) {
  if (has_history()) replica_->confirm(number);
}

Point RealEngine::begin_term(uint64_t term) {
  return point_of(replica_.value().begin_term(term, replica::Confirming::by_quorum));
}

void RealEngine::allow_writes(bool allowed) {
  if (replica_ && !installation_) replica_->allow_writes(allowed);
}

std::optional<CopyPart> RealEngine::read_copy(const Name& standby, const CopyWish& wish, size_t bytes_max) {
  return refusing([&] { return copies_.value().read(standby, wish, bytes_max); });
}

std::optional<CopyPart> RealEngine::read_copy_ahead(const Name& standby) {
  return refusing([&] { return copies_.value().read_ahead(standby); });
}

void RealEngine::abandon_copy(const Name& standby) {
  refusing([&] { copies_.value().abandon(standby); });
}

// A copy leaves out the pages that equal this host's own. So it begins again if more commits have been confirmed here since.
replica::CopyReceiver& RealEngine::receiver() const {
  const CommitNumber confirmed = has_history() ? replica_->settle_confirmed() : 0;
  if (receiver_ && receiver_->basis().own.place.number == confirmed) return *receiver_;
  replica::CopyPoint own;
  if (has_history()) {
    const Handle::LanePtr lane = handle().lane();
    lane->pin(Start::durable);
    const wharf::Point point = lane->point();
    own = {replica_->place_of(point.number).value_or(replica::Place{.number = point.number}), point.epoch};
  }
  return receiver_.emplace(directory_, replica_ ? &handle() : nullptr, own);
}

CopyWish RealEngine::copy_wish() const {
  const replica::CopyReceiver& copy = refusing([&] { return std::ref(receiver()); });
  if (copy.is_whole())
    return {.basis = pack(copy.basis())};  // but was not installed, so it asks for what has changed
  return {{point_of(copy.source().point.place), copy.next()}, pack(copy.basis())};
}

void RealEngine::write_copy(const CopyPart& part) try {
  end_fallback();
  replica::CopyReceiver& copy = receiver();
  if (!copy.take(part.at.offset, part.bytes)) return;
  if (point_of(copy.source().point.place) != part.at.point || copy.is_whole() != part.is_last)
    fail(Errc::corrupt, "a part of the copy is damaged", "it contradicts its header");
  if (part.is_last) begin_installation();
} catch (const Error& error) {
  refuse_copy(error);
}

// Call it while that error is being handled.
void RealEngine::refuse_copy(const Error& error) {
  if (error.code() == Errc::corrupt && receiver_) refusing([&] { receiver_->discard(); });
  receiver_.reset();
  if (!replica_ && has_database_at(path_)) throw;
  // The copy would end that log anyway.
  if (replica_ && error.code() == Errc::no_space) refusing([&] { handle().give_up_kept_log(); });
  throw Refused(error.what());
}

bool RealEngine::has_interrupted_installation() const {
  return replica_ && !installation_ && replica_->is_copying() && receiver().is_whole();
}

void RealEngine::begin_installation() {
  replica::CopyReceiver& copy = receiver_.value();
  const Installation::Log before{last(), durable(), confirmed(), lost_end()};
  if (!replica_) {
    const auto confirming = has_quorum_ ? replica::Confirming::by_quorum : replica::Confirming::alone;
    if (!has_quorum_) remove_marks_of_no_epoch(path_);  // an open primary of lagging standbys has sent it
    installation_.emplace(before, [this, &copy, confirming, give_rights = rights_to_give_()] {
      copy.install_as(path_, confirming, give_rights);
    });
    return;
  }
  if (copies_) copies_->forget_landmarks();
  installation_.emplace(before, [this, &copy, before, notes_end = has_quorum_ && has_history()] {
    if (notes_end) note_log_end(directory_, database_id_, before.last);
    copy.install_into(replica_.value());
  });
}

bool RealEngine::end_installation() {
  if (!installation_ || !installation_->has_ended()) return false;
  await_installation();
  return true;
}

void RealEngine::await_installation() {
  if (!installation_) return;
  const std::exception_ptr failure = installation_->join();
  installation_.reset();
  try {
    if (failure) std::rethrow_exception(failure);
  } catch (const Error& error) {
    refuse_copy(error);
  }
  receiver_.reset();
  if (!replica_) open();
}

void RealEngine::note_drained(uint64_t read_index) {
  if (has_quorum_ && has_history()) replica_->note_drained(read_index);
}

void RealEngine::release_reads(uint64_t read_index) {
  if (replica_ && !installation_) replica_->release_reads(read_index);
}

}  // namespace wharf::cluster
