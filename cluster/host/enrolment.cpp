#include "host/enrolment.h"

#include "host/real_engine.h"

namespace wharf::cluster {
namespace {

constexpr uint64_t runs_to_commit = 2;
constexpr const char* unnamed_founder = "-founder";  // until its relay has given it a name
constexpr const char* fork_name = "-fork";           // whose address is the new id
constexpr uint64_t runs_never_reached = uint64_t{1} << 40;

// Terms and sessions go on rising, so that no host takes the change for a loss of etcd's data.
Record alone_after(const Record& old, const Enrolment& enrolment, const Point& last) {
  Record record = Record::found(enrolment.name, enrolment.address, last);
  record.term = std::max({record.term, old.term + 1, term_by_clock()});
  record.runs = old.runs;
  record.removed = old.removed;
  record.removed.erase(enrolment.name);
  if (old.may_write(enrolment.name))
    record.writers = old.writers.contains(every_host) ? old.writers : Names{enrolment.name};
  if (old.past_writers.contains(enrolment.name)) record.past_writers = {enrolment.name};
  return record;
}

// Whether a host that confirmed alone up to `last` was a later primary than the one that made the record, and that quorum has
// confirmed no commit. It would have needed the sessions of two voters for that. A founding raises the term by one.
bool supersedes(const Point& last, const Record& record) {
  return record.runs < runs_to_commit && std::pair(record.term - 1, record.opened.number) < last.rank();
}

// If etcd has none, `next` is given an empty one.
void replace_record(const Enrolment& enrolment, const std::function<Record(Record)>& next) {
  Etcd etcd = enrolment.client();
  if (!etcd.find()) return etcd.create(next({}));
  etcd.update([&](Record& record) { record = next(record); });
}

void take_over(Record& record, const Enrolment& enrolment, const Point& last) {
  Record next = alone_after(record, enrolment, last);
  record.peers.erase(unnamed_founder);
  next.peers.merge(record.peers);
  record = next;
}

}  // namespace

std::optional<Enrolment> Enrolment::read(const StateDirectory& state_dir) {
  const HostRecord& record = state_dir.record().get();
  if (record.etcd.endpoints.empty()) return std::nullopt;
  Enrolment found{{}, record.etcd.database, record.name, record.address};
  found.etcd.endpoints = record.etcd.endpoints;
  found.etcd.authority_file = record.etcd.authority_file;
  found.etcd.certificate_file = record.etcd.certificate_file;
  found.etcd.key_file = record.etcd.key_file;
  found.etcd.login_file = record.etcd.login_file;
  return found;
}

void Enrolment::put_in(HostRecord& record) const {
  const auto whole = [](const std::string& file) {
    return file.empty() ? file : std::filesystem::absolute(file).string();
  };
  record.name = name;
  record.address = address;
  record.etcd = {
      database,       whole(etcd.authority_file), whole(etcd.certificate_file), whole(etcd.key_file),
      etcd.endpoints, whole(etcd.login_file)};
}

void reserve_record(Etcd& etcd, const Point& last) {
  etcd.create(Record::found(unnamed_founder, "", last));
}

bool is_reserved(const Record& record) {
  return record.voters.contains(unnamed_founder);
}

// A founder whose folder was put back finds that the cluster has gone on, and joins it like any host with an old disk.
void enrol(const StateDirectory& state_dir, const Enrolment& enrolment, Duty duty, const Point& last) {
  Etcd etcd = enrolment.client();
  const Name& name = enrolment.name;
  const bool founds = state_dir.record().get().founder_term == last.term;
  if (founds && !etcd.find()) reserve_record(etcd, last);
  if (founds || state_dir.record().get().suspended_term == last.term) {
    etcd.update([&](Record& record) {
      if (supersedes(last, record)) take_over(record, enrolment, last);
      if (record.opened != last && record.opened.term <= last.term)
        throw Refused(
            "this host was a primary by itself, and etcd has another's cluster for its database, which may "
            "lack its "
            "commits. Read from it what you need, and then move its files away to have it join");
    });
  }
  state_dir.record().change([](HostRecord& own) { own.founder_term = own.suspended_term = std::nullopt; });
  etcd.update([&](Record& record) {
    if (has_forked(record)) {
      throw Refused(
          "the histories have parted: a host was promoted after etcd had lost its data, and has the new id " +
          record.peers.at(fork_name).address +
          ". Read what you need from this host, and then give it an empty folder");
    }
    if (is_reserved(record)) {
      if (record.opened != last) throw Refused("the relay of the cluster's first host has not started yet");
      if (duty != Duty::vote) throw Refused("the first member of a cluster must vote");
      const uint64_t runs = record.runs;
      record = Record::found(name, enrolment.address, last);
      record.runs = runs;
    } else if (record.peers.contains(name)) {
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
         !stored->record.peers.contains(enrolment.name);
}

void seize(const Enrolment& enrolment, uint64_t last_term, const Record& known,
           const std::function<void(const Record&)>& check) {
  if (enrolment.name.empty()) throw Refused("no relay has run here yet; start one first");
  replace_record(enrolment, [&](Record old) {
    if (check) check(old);
    old.term = std::max(old.term, known.term);
    old.runs = std::max({old.runs, known.runs, runs_to_commit});
    old.removed.insert(known.removed.begin(), known.removed.end());
    return alone_after(old, enrolment, {.term = last_term});
  });
}

void end_forked_cluster(const Enrolment& old, const std::string& new_id) {
  replace_record(old, [&](Record record) {
    record.runs = std::max(record.runs, runs_never_reached);
    return alone_after(record, {.name = fork_name, .address = new_id}, {});
  });
}

bool has_forked(const Record& record) {
  return record.voters.contains(fork_name);
}

}  // namespace wharf::cluster
