#include "stand_in.h"

#include <sstream>

#include "support/random.h"

namespace wharf::cluster::test {
namespace {

void require(bool condition, const char* otherwise) {
  if (!condition) throw Violation(otherwise);
}

Point point_after(const Point& parent, uint64_t term, const std::string& value) {
  uint64_t digest = wharf::test::mix(parent.digest, term);
  for (const char letter : value) digest = wharf::test::mix(digest, static_cast<unsigned char>(letter));
  return {term, parent.number + 1, digest};
}

}  // namespace

Holds StandIn::holds(const Point& point) const {
  if (point.number > log_.size()) return Holds::no;
  if (point.number < kept_) return point_at(point.number).term == point.term ? Holds::by_term : Holds::no;
  return point_at(point.number) == point ? Holds::yes : Holds::no;
}

std::vector<Commit> StandIn::read_commits(uint64_t after, size_t bytes_max) const {
  std::vector<Commit> commits;
  if (after < kept_) return commits;
  for (size_t bytes = 0; after < log_.size(); ++after) {
    bytes += log_[after].bytes.size();
    if (bytes > bytes_max && !commits.empty()) break;
    commits.push_back(log_[after]);
  }
  return commits;
}

void StandIn::append(std::span<const Commit> commits) {
  require(!writes_allowed_, "a primary took another's commits");
  require(!installing_, "a commit was appended during an installation");
  if (is_full) throw LacksRoom("the disk is full");
  Point parent = last();
  for (const Commit& commit : commits) {
    parent = point_after(parent, commit.point.term, commit.bytes);
    if (parent != commit.point) throw Refused(to_string(commit.point) + " is damaged");
  }
  incoming_ = {};
  log_.insert(log_.end(), commits.begin(), commits.end());
}

void StandIn::undo_to(uint64_t number) {
  require(!writes_allowed_, "a primary was rewound");
  require(!installing_, "a commit was undone during an installation");
  require(number >= confirmed_, "a confirmed commit was undone");
  for (; durable_ > number; --durable_) undone_.insert(undone_.begin(), log_[durable_ - 1]);
  log_.resize(number);
}

void StandIn::confirm(uint64_t number) {
  require(number <= durable_, "a commit was shown before it was durable");
  if (!installing_) confirmed_ = std::max(confirmed_, number);
}

Point StandIn::begin_term(uint64_t term) {
  require(!writes_allowed_, "an epoch began among the commits of another");
  require(!installing_, "an epoch began during an installation");
  return order(term, "epoch" + std::to_string(term));
}

std::optional<CopyPart> StandIn::read_copy(const Name& standby, const CopyWish& wish, size_t bytes_max) {
  const CopyCursor& at = wish.at;
  const bool goes_on = at.offset != 0 && at.point == outgoing_.point && at.offset < outgoing_.bytes.size();
  if (!goes_on && (outgoing_.bytes.empty() || outgoing_.point.number < kept_))
    outgoing_ = {confirmed(), text_of(confirmed_)};
  const uint64_t offset = goes_on ? at.offset : 0;
  return last_parts_[standby] = {{outgoing_.point, offset},
                                 outgoing_.bytes.substr(offset, bytes_max),
                                 outgoing_.bytes.size() - offset <= bytes_max};
}

std::optional<CopyPart> StandIn::read_copy_ahead(const Name& standby) {
  const CopyPart& last = last_parts_.at(standby);
  if (last.is_last || last.at.point != outgoing_.point) return std::nullopt;
  return read_copy(standby, {{last.at.point, last.at.offset + last.bytes.size()}}, last.bytes.size());
}

void StandIn::write_copy(const CopyPart& part) {
  require(!writes_allowed_, "a primary took a copy");
  require(!installing_, "a part was written during an installation");
  if (part.at.offset == 0) incoming_ = {part.at.point};
  require(part.at == copy_wish().at, "a part of a copy is out of place");
  incoming_.bytes += part.bytes;
  if (!part.is_last) return;
  StandIn copy = load("0 0 " + std::exchange(incoming_, {}).bytes);
  if (copy.last() != part.at.point) throw Refused("the copy is damaged");
  require(copy.log_.size() >= confirmed_ && copy.point_at(confirmed_) == confirmed(),
          "a copy replaced a confirmed commit");
  installing_ = std::move(copy.log_);
  steps_left_ = installation_steps.value_or(part.at.point.digest % 2 * (part.at.point.digest / 2 % 400));
}

bool StandIn::end_installation() {
  if (!installing_ || steps_left_-- != 0) return false;
  log_ = *std::exchange(installing_, std::nullopt);
  undone_.clear();
  kept_ = confirmed_ = durably_confirmed_ = durable_ = log_.size();
  on_sync();
  return true;
}

void StandIn::release_reads(uint64_t read_index) {
  require(read_index <= read_index_, "a read was released before it began");
  if (!installing_) released_read_index_ = std::max(released_read_index_, read_index);
}

Point StandIn::write(const std::string& value) {
  require(writes_allowed_, "a standby was written to");
  return order(last().term, value);
}

void StandIn::sync_to(uint64_t number) {
  number = std::min<uint64_t>(number, log_.size());
  if (number <= durable_) return;
  durable_ = number;
  durably_confirmed_ = confirmed_;
  undone_.clear();
  on_sync();
}

void StandIn::keep_only(uint64_t commits) {
  kept_ = std::max(kept_, durably_confirmed_ - std::min(commits, durably_confirmed_));
}

void StandIn::lose_power(uint64_t spared) {
  StandIn recovered;
  recovered.log_ = std::move(log_);
  recovered.log_.resize(std::min<uint64_t>(recovered.log_.size(), durable_ + spared));
  if (spared == 0) recovered.log_.insert(recovered.log_.end(), undone_.begin(), undone_.end());
  recovered.lost_end_ = lost_end_;
  recovered.kept_ = kept_;
  recovered.durable_ = recovered.log_.size();
  recovered.confirmed_ = recovered.durably_confirmed_ = durably_confirmed_;
  *this = std::move(recovered);
}

void StandIn::lose_history() {
  StandIn empty;
  empty.lost_end_ = last();
  *this = std::move(empty);
}

std::string StandIn::save() const {
  return std::to_string(kept_) + " " + std::to_string(durably_confirmed_) + "\n" + text_of(durable_);
}

StandIn StandIn::load(const std::string& text) {
  StandIn engine;
  std::istringstream words(text);
  words >> engine.kept_ >> engine.durably_confirmed_;
  uint64_t term = 0;
  for (std::string value; words >> term >> value;) engine.order(term, value);
  engine.confirmed_ = engine.durably_confirmed_;
  engine.durable_ = engine.log_.size();
  return engine;
}

Point StandIn::order(uint64_t term, const std::string& value) {
  log_.push_back({point_after(last(), term, value), value});
  return last();
}

std::string StandIn::text_of(uint64_t commits) const {
  std::string text;
  for (const Commit& commit : std::span(log_).first(commits))
    text.append(std::to_string(commit.point.term)).append(" ").append(commit.bytes).append("\n");
  return text;
}

}  // namespace wharf::cluster::test
