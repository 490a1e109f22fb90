// The engine's settings and reports as named fields, so that each binding lists them by the same names.
#pragma once

#include <array>
#include <string_view>

#include "common/diagnosis_fields.h"
#include "common/feed_names.h"
#include "wharf/operations.h"

namespace wharf::bindings {

// `visit(name, member)` for each setting.
void for_each_setting(Options& options, auto&& visit) {
  visit("create", options.create);
  visit("read_only", options.read_only);
  visit("timeout_ns", options.timeout);
  visit("allow_network_file_system", options.allow_network_file_system);
  visit("read_alone_if_full", options.read_alone_if_full);
  visit("use_socket", options.use_socket);
  visit("local_reads", options.local_reads);
  visit("log_bytes_max", options.log_bytes_max);
  visit("retained_bytes_max", options.retained_bytes_max);
  visit("page_bytes", options.geometry.page_bytes);
  visit("segment_bytes", options.geometry.segment_bytes);
  visit("index_buckets", options.geometry.index_buckets);
  visit("checkpoint_bytes", options.geometry.checkpoint_bytes);
  visit("cache_pages", options.geometry.cache_pages);
}

inline std::chrono::nanoseconds to_duration(uint64_t nanoseconds) {
  return std::chrono::nanoseconds(std::min<uint64_t>(nanoseconds, INT64_MAX));
}

inline void set_option(Options& options, std::string_view name, uint64_t value) {
  bool known = false;
  for_each_setting(options, [&]<class Member>(std::string_view candidate, Member& member) {
    if (candidate != name) return;
    known = true;
    if constexpr (std::is_integral_v<Member>) {
      member = static_cast<Member>(value);
      if (member != value) throw Error(Errc::invalid_argument, std::string(name) + " is too large");
    } else {
      member = to_duration(value);
    }
  });
  if (!known) throw Error(Errc::invalid_argument, "there is no option named " + std::string(name));
}

// Each overload calls `visit(name, member)` for a report's members, which are numbers, strings, Bytes, other
// reports, or optionals or vectors of these.

template <class Field>
concept Optional = std::is_same_v<Field, std::optional<typename Field::value_type>>;

void for_each_field(const Stats& stats, auto&& visit) {
  visit("ordered", stats.ordered);
  visit("durable", stats.durable);
  visit("horizon", stats.horizon);
  visit("generation", stats.generation);
  visit("commits", stats.commits);
  visit("conflicts", stats.conflicts);
  visit("commit_wait_ns", stats.commit_wait_ns);
  visit("flushes", stats.flushes);
  visit("flush_ns", stats.flush_ns);
  visit("longest_sync_ns", stats.longest_sync_ns);
  visit("log_resets", stats.log_resets);
  visit("checkpointed_pages", stats.checkpointed_pages);
  visit("carried_pages", uint64_t{0});  // format 1's. A name that was once reported stays
  visit("commit_takeovers", stats.commit_takeovers);
  visit("flush_takeovers", stats.flush_takeovers);
  visit("checkpoint_takeovers", stats.checkpoint_takeovers);
  visit("backlog_bytes", stats.backlog_bytes);
  visit("main_file_bytes", stats.main_file_bytes);
  visit("log_file_bytes", stats.log_file_bytes);
  visit("retained_bytes", stats.retained_bytes);
  visit("damaged_reads", stats.damaged_reads);
  visit("log_repairs", stats.log_repairs);
  visit("log_doubts", stats.log_doubts);
  visit("note_failures", stats.note_failures);
  visit("confirmed", stats.confirmed);
  visit("lag_commits", stats.lag_commits);
  visit("kept_log_bytes", stats.kept_log_bytes);
  visit("busy_errors", stats.busy_errors);
  visit("unknown_outcomes", stats.unknown_outcomes);
  visit("failed_syncs", stats.failed_syncs);
  visit("failed_writes", stats.failed_writes);
  visit("failed_reads", stats.failed_reads);
  visit("background_errors", stats.background_errors);
}

void for_each_field(const RoleInfo& info, auto&& visit) {
  visit("role", std::string(std::array{"lone", "primary", "standby"}.at(static_cast<size_t>(info.role))));
  visit("epoch", info.epoch);
  visit("by_quorum", info.by_quorum);
  visit("primary_address", info.primary_address);
  visit("lag_commits", info.lag_commits);
  visit("primary_silence_ns",
        info.primary_silence ? std::optional(info.primary_silence->count()) : std::nullopt);
}

void for_each_field(const Attachment& attachment, auto&& visit) {
  for_each_field(static_cast<const HandleInfo&>(attachment), visit);
  visit("roles", attachment.roles);
  visit("snapshots", attachment.snapshots);
  visit("oldest_snapshot", attachment.oldest_snapshot);
  visit("oldest_snapshot_age_ns", attachment.oldest_snapshot_age.count());
  visit("retained_bytes", attachment.retained_bytes);
  visit("commits", attachment.commits);
  visit("conflicts", attachment.conflicts);
}

void for_each_field(const Point& point, auto&& visit) {
  visit("epoch", point.epoch);
  visit("number", point.number);
}

void for_each_field(const FedTable& table, auto&& visit) {
  visit("table", table.name);
  visit("detail", name_of(table.detail));
}

// But for its two points, whose fields would have the same names.
void for_each_field(const FeedStatus& status, auto&& visit) {
  visit("other_tables", name_of(status.other_tables));
  visit("keep_age_ms", status.retention.age.count());
  visit("keep_bytes", status.retention.bytes);
  visit("bytes", status.bytes);
  visit("start_time_ms", status.start_time.time_since_epoch().count());
  visit("last_time_ms", status.last_time.time_since_epoch().count());
  visit("tables", status.tables);
}

void for_each_field(const BackupInfo& info, auto&& visit) {
  visit("database_id", info.database_id);
  visit("position", info.position);
  visit("since", info.since);
  visit("next_since", info.next_since);
  visit("pages", info.pages);
  visit("bytes", info.bytes);
  visit("point", info.point);
  visit("lost_pages", info.lost_pages);
}

void for_each_field(const Damage& damage, auto&& visit) {
  visit("page", damage.page);
  visit("file_offset", damage.file_offset);
  visit("owner", damage.owner);
  visit("cause", damage.cause);
}

void for_each_field(const CheckReport& report, auto&& visit) {
  visit("position", report.position);
  visit("tables", report.tables);
  visit("rows", report.rows);
  visit("page_bytes", report.page_bytes);
  visit("pages", report.pages);
  visit("free_pages", report.free_pages);
  visit("log_repairs", report.log_repairs);
  visit("log_doubts", report.log_doubts);
  visit("note_failures", report.note_failures);
  visit("damage", report.damage);
}

void for_each_field(const Loss& loss, auto&& visit) {
  visit("cause", loss.cause);
  visit("table", loss.table);
  visit("begin", Bytes(loss.keys.begin));
  visit("end", std::optional<Bytes>(loss.keys.end));
}

void for_each_field(const SalvageReport& report, auto&& visit) {
  visit("tables", report.tables);
  visit("rows", report.rows);
  visit("stray_rows", report.stray_rows);
  visit("losses", report.losses);
}

void for_each_field(const CompactReport& report, auto&& visit) {
  visit("moved_pages", report.moved_pages);
  visit("released_bytes", report.released_bytes);
  visit("file_bytes_before", report.file_bytes_before);
  visit("file_bytes_after", report.file_bytes_after);
}

}  // namespace wharf::bindings
