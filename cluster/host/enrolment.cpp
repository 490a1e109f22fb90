#include "host/enrolment.h"

#include <sstream>

#include "host/succession.h"

namespace wharf::cluster {
namespace {

constexpr const char* file_name = "etcd";
constexpr const char* founder_file_name = "founder";
constexpr uint64_t sessions_to_commit = 2;
constexpr const char* unnamed_founder = "-founder";  // until its relay has given it a name

// Epochs and sessions go on rising, so that no host takes the change for a loss of etcd's data.
Record alone_after(const Record& old, const Enrolment& enrolment, const Point& last) {
  Record record = Record::found(enrolment.name, enrolment.address, last);
  record.epoch = std::max({record.epoch, old.epoch + 1, epoch_by_clock()});
  record.sessions = old.sessions;
  record.removed = old.removed;
  record.removed.erase(enrolment.name);
  return record;
}

// Whether a host that confirmed alone up to `last` was a later primary than the one that made the record, and that quorum has
// confirmed no commit. It would have needed the sessions of two voters for that. A founding raises the epoch by one.
bool supersedes(const Point& last, const Record& record) {
  return record.sessions < sessions_to_commit &&
         std::pair(record.epoch - 1, record.opened.number) < last.rank();
}

void take_over(Record& record, const Enrolment& enrolment, const Point& last) {
  Record next = alone_after(record, enrolment, last);
  record.members.erase(unnamed_founder);
  next.members.merge(record.members);
  record = next;
}

}  // namespace

// One field on each line, and then the endpoints.
std::optional<Enrolment> Enrolment::read(const Home& home) {
  const std::optional<std::string> text = home.read(file_name);
  if (!text) return std::nullopt;
  std::istringstream lines(*text);
  Enrolment found;
  for (std::string* field : {&found.database, &found.name, &found.address, &found.etcd.authority_file,
                             &found.etcd.certificate_file, &found.etcd.key_file})
    std::getline(lines, *field);
  for (std::string url; std::getline(lines, url);) found.etcd.endpoints.push_back(url);
  return found.etcd.endpoints.empty() ? std::nullopt : std::optional(found);
}

void Enrolment::write(const Home& home) const {
  std::vector<std::string> lines{database, name, address};
  for (const std::string& file : {etcd.authority_file, etcd.certificate_file, etcd.key_file})
    lines.push_back(file.empty() ? file : std::filesystem::absolute(file).string());
  lines.insert(lines.end(), etcd.endpoints.begin(), etcd.endpoints.end());
  std::string text;
  for (const std::string& line : lines) {
    if (line.find('\n') != std::string::npos) throw Refused("an option for etcd has a line break in it");
    text += line + "\n";
  }
  home.replace(file_name, text);
}

void Enrolment::forget(const Home& home) {
  home.remove(file_name);
}

void note_founder(const Home& home, uint64_t own_epoch) {
  home.replace(founder_file_name, std::to_string(own_epoch));
}

bool is_founder(const Home& home, uint64_t last_epoch) {
  return home.read(founder_file_name) == std::to_string(last_epoch);
}

void forget_founder(const Home& home) {
  home.remove(founder_file_name);
}

void reserve_record(Etcd& etcd, const Point& last) {
  etcd.create(Record::found(unnamed_founder, "", last));
}

bool is_reserved(const Record& record) {
  return record.voters.contains(unnamed_founder);
}

// A founder whose folder was put back finds that the cluster has gone on, and joins it like any host with an old disk.
void enrol(const Home& home, const Enrolment& enrolment, Duty duty, const Point& last) {
  Etcd etcd = enrolment.client();
  const Name& name = enrolment.name;
  const bool founds = is_founder(home, last.epoch);
  if (founds && !etcd.find()) reserve_record(etcd, last);
  if (founds || was_unseated(home, last.epoch)) {
    etcd.update([&](Record& record) {
      if (supersedes(last, record)) take_over(record, enrolment, last);
      if (record.opened != last && record.opened.epoch <= last.epoch)
        throw Refused(
            "this host was a primary by itself, and etcd has another's cluster for its database, which may "
            "lack its "
            "commits. Read from it what you need, and then move its files away to have it join");
    });
  }
  forget_founder(home);
  forget_unseated(home);
  etcd.update([&](Record& record) {
    if (is_reserved(record)) {
      if (record.opened != last) throw Refused("the relay of the cluster's first host has not started yet");
      if (duty != Duty::vote) throw Refused("the first member of a cluster must vote");
      const uint64_t sessions = record.sessions;
      record = Record::found(name, enrolment.address, last);
      record.sessions = sessions;
    } else if (record.members.contains(name)) {
      record.move(name, enrolment.address, duty);
    } else {
      if (record.removed.contains(name) && last != Point())
        throw Refused("'" + name +
                      "' was removed from the cluster. To add it again, give it an empty folder");
      record.add(name, enrolment.address, duty);
    }
  });
}

bool was_removed(const Enrolment& enrolment) {
  const std::optional<StoredRecord> stored = enrolment.client().find();
  return stored && stored->record.removed.contains(enrolment.name) &&
         !stored->record.members.contains(enrolment.name);
}

void seize(const Enrolment& enrolment, uint64_t last_epoch) {
  if (enrolment.name.empty()) throw Refused("no relay has run here yet; start one first");
  Etcd etcd = enrolment.client();
  const Point any_log{.epoch = last_epoch};
  if (!etcd.find()) return etcd.create(alone_after({.sessions = sessions_to_commit}, enrolment, any_log));
  etcd.update([&](Record& record) { record = alone_after(record, enrolment, any_log); });
}

}  // namespace wharf::cluster
