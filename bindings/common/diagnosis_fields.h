// The part of common/fields.h that lists the reports of wharf/diagnostics.h.
#pragma once

#include "wharf/diagnostics.h"

namespace wharf::bindings {

void for_each_field(const HandleInfo& handle, auto&& visit) {
  visit("process_id", handle.process_id);
  visit("program", handle.program);
  visit("local_process_id", handle.local_process_id);
  visit("host", handle.host);
  visit("label", handle.label);
  visit("number", handle.number);
  visit("open", handle.open);
}

void for_each_field(const CommitWaits::Bucket& bucket, auto&& visit) {
  visit("up_to_ns", bucket.up_to.count());
  visit("count", bucket.count);
}

void for_each_field(const CommitWaits::Share& share, auto&& visit) {
  visit("phase", share.phase);
  visit("time_ns", share.time.count());
}

void for_each_field(const CommitWaits& waits, auto&& visit) {
  visit("count", waits.count);
  visit("total_ns", waits.total.count());
  visit("buckets", waits.buckets);
  visit("phases", waits.phases);
}

void for_each_field(const OpenTransaction& transaction, auto&& visit) {
  visit("handle", transaction.handle);
  visit("phase", transaction.phase);
  visit("age_ns", transaction.age.count());
  visit("time_in_phase_ns", transaction.time_in_phase.count());
  visit("large", transaction.large);
  visit("exclusive", transaction.exclusive);
  visit("conflicts", transaction.conflicts);
  visit("rows", transaction.rows);
  visit("bytes", transaction.bytes);
  visit("waits_for", transaction.waits_for);
}

void for_each_field(const ConflictSite& site, auto&& visit) {
  visit("table", site.table);
  visit("key", Bytes(site.key));
  visit("key_is_cut", site.key_is_cut);
  visit("is_range", site.is_range);
  visit("conflicts", site.conflicts);
  visit("recent_conflicts", site.recent_conflicts);
  visit("last_time_ms", site.last_time.time_since_epoch().count());
  visit("loser", site.loser);
  visit("writer", site.writer);
}

void for_each_field(const HoldUp& hold_up, auto&& visit) {
  visit("holder", hold_up.holder);
  visit("phase", hold_up.phase);
  visit("waits", hold_up.waits);
  visit("total_ns", hold_up.total.count());
  visit("recent_total_ns", hold_up.recent_total.count());
  visit("last_time_ms", hold_up.last_time.time_since_epoch().count());
}

void for_each_field(const SlowTransaction& transaction, auto&& visit) {
  visit("handle", transaction.handle);
  visit("count", transaction.count);
  visit("time_ms", transaction.time.time_since_epoch().count());
  visit("duration_ns", transaction.duration.count());
  visit("longest_body_ns", transaction.longest_body.count());
  visit("large", transaction.large);
  visit("exclusive", transaction.exclusive);
  visit("conflicts", transaction.conflicts);
  visit("rows", transaction.rows);
  visit("bytes", transaction.bytes);
}

void for_each_field(const RecordedError& error, auto&& visit) {
  visit("name", error.name);
  visit("count", error.count);
  visit("last_time_ms", error.last_time.time_since_epoch().count());
  visit("message", error.message);
  visit("handle", error.handle);
}

void for_each_field(const Trouble& trouble, auto&& visit) {
  visit("cause", trouble.cause);
  visit("summary", trouble.summary);
  visit("advice", trouble.advice);
  visit("handle", trouble.handle);
  visit("table", trouble.table);
  visit("key", std::optional<Bytes>(trouble.key));
}

void for_each_field(const Diagnosis& diagnosis, auto&& visit) {
  visit("time_ms", diagnosis.time.time_since_epoch().count());
  visit("troubles", diagnosis.troubles);
  visit("waits", diagnosis.waits);
  visit("recent_waits", diagnosis.recent_waits);
  visit("transactions", diagnosis.transactions);
  visit("conflicts", diagnosis.conflicts);
  visit("hold_ups", diagnosis.hold_ups);
  visit("slow_transactions", diagnosis.slow_transactions);
  visit("errors", diagnosis.errors);
  visit("handles", diagnosis.handles);
  visit("own_handle", diagnosis.own_handle);
}

void for_each_field(const TableSize& table, auto&& visit) {
  visit("name", table.name);
  visit("rows", table.rows);
  visit("bytes", table.bytes);
  visit("exact", table.exact);
  visit("damaged", table.damaged);
}

}  // namespace wharf::bindings
