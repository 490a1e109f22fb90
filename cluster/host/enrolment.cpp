#include "host/enrolment.h"

#include "host/real_engine.h"

namespace wharf::cluster {
namespace {

constexpr uint64_t sessions_to_commit = 2;
constexpr const char* unnamed_founder = "-founder";  // until its relay has given it a name
constexpr const char* fork_name = "-fork";           // whose address is the new id
constexpr uint64_t sessions_never_reached = uint64_t{1} << 40;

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

// If etcd has none, `next` is given an empty one.
void replace_record(const Enrolment& enrolment, const std::function<Record(Record)>& next) {
  Etcd etcd = enrolment.client();
  if (!etcd.find()) return etcd.create(next({}));
  etcd.update([&](Record& record) { record = next(record); });
}

void take_over(Record& record, const Enrolment& enrolment, const Point& last) {
  Record next = alone_after(record, enrolment, last);
  record.members.erase(unnamed_founder);
  next.members.merge(record.members);
  record = next;
}

}  // namespace

std::optional<Enrolment> Enrolment::read(const Home& home) {
  const HostRecord& record = home.record().get();
  if (record.etcd.endpoints.empty()) return std::nullopt;
  Enrolment found{{}, record.etcd.database, record.name, record.address};
  found.etcd.endpoints = record.etcd.endpoints;
  found.etcd.authority_file = record.etcd.authority_file;
  found.etcd.certificate_file = record.etcd.certificate_file;
  found.etcd.key_file = record.etcd.key_file;
  return found;
}

void Enrolment::put_in(HostRecord& record) const {
  const auto whole = [](const std::string& file) {
    return file.empty() ? file : std::filesystem::absolute(file).string();
  };
  record.name = name;
  record.address = address;
  record.etcd = {database, whole(etcd.authority_file), whole(etcd.certificate_file), whole(etcd.key_file),
                 etcd.endpoints};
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
  const bool founds = home.record().get().founder_epoch == last.epoch;
  if (founds && !etcd.find()) reserve_record(etcd, last);
  if (founds || home.record().get().suspended_epoch == last.epoch) {
    etcd.update([&](Record& record) {
      if (supersedes(last, record)) take_over(record, enrolment, last);
      if (record.opened != last && record.opened.epoch <= last.epoch)
        throw Refused(
            "this host was a primary by itself, and etcd has another's cluster for its database, which may "
            "lack its "
            "commits. Read from it what you need, and then move its files away to have it join");
    });
  }
  home.record().change([](HostRecord& own) { own.founder_epoch = own.suspended_epoch = std::nullopt; });
  etcd.update([&](Record& record) {
    if (has_forked(record)) {
      throw Refused(
          "the histories have parted: a host was promoted after etcd had lost its data, and has the new id " +
          record.members.at(fork_name).address +
          ". Read what you need from this host, and then give it an empty folder");
    }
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

void seize(const Enrolment& enrolment, uint64_t last_epoch, const Record& known) {
  if (enrolment.name.empty()) throw Refused("no relay has run here yet; start one first");
  replace_record(enrolment, [&](Record old) {
    old.epoch = std::max(old.epoch, known.epoch);
    old.sessions = std::max({old.sessions, known.sessions, sessions_to_commit});
    old.removed.insert(known.removed.begin(), known.removed.end());
    return alone_after(old, enrolment, {.epoch = last_epoch});
  });
}

void end_forked_cluster(const Enrolment& old, const std::string& new_id) {
  replace_record(old, [&](Record record) {
    record.sessions = std::max(record.sessions, sessions_never_reached);
    return alone_after(record, {.name = fork_name, .address = new_id}, {});
  });
}

bool has_forked(const Record& record) {
  return record.voters.contains(fork_name);
}

}  // namespace wharf::cluster
