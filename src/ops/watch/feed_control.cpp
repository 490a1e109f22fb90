// Starting, setting, expiring and ending the feed, and describing it.
#include <set>

#include "api/running_body.h"
#include "api/state.h"
#include "base/hooks.h"
#include "base/record_tables.h"
#include "ops/compact/brief_snapshot.h"
#include "ops/watch/feed_points.h"
#include "store/root.h"
#include "tree/hidden.h"
#include "tree/tables.h"
#include "txn/changes.h"

namespace wharf {
namespace ops {
namespace {

constexpr uint64_t keep_pages_min = 256;

class FeedControl {
 public:
  explicit FeedControl(Database& database)
      : engine_(Database::State::engine_behind(database)), handle_(engine_.handle()), lane_(handle_.lane()) {
    handle_.check_writable();
    check_outside_update(engine_);
  }

  void enable(const std::vector<std::string>& tables, const FeedOptions& options) {
    check(tables, options);
    if (options.detail != FeedDetail::none) refuse_sql_tables(tables);
    flag_the_file();
    set_details(tables, options.detail, [&](PageEditor& pages) { return start_or_limit(pages, options); });
    finish();
  }

  void leave_out(const std::vector<std::string>& tables) {
    check(tables, {});
    set_details(tables, FeedDetail::none, [&](PageEditor& pages) {
      if (!feed::is_enabled(pages)) fail_no_feed(handle_.path());
      return false;
    });
    finish();
  }

  void end() {
    commit([&](PageEditor& pages) {
      if (feed::is_enabled(pages)) feed::remove(pages, [&](PageId root) { tree::discard_tree(pages, root); });
    });
    finish();
  }

  void expire(CommitNumber through) {
    txn::Chunker chunker(handle_);
    for (bool is_done = false; !is_done;) {
      last_ = chunker.commit(*lane_, [&](txn::Chunk& pages) {
        if (!feed::is_enabled(pages)) fail_no_feed(handle_.path());
        is_done = feed::expire_through(pages, through);
      });
    }
    finish();
  }

 private:
  void check(const std::vector<std::string>& tables, const FeedOptions& options) const {
    for (const std::string& table : tables) tree::check_table_name(*lane_, table);
    if (options.detail && (options.detail < FeedDetail::none || options.detail > FeedDetail::old_values))
      fail(Errc::invalid_argument, handle_.path(), "the feed has no detail ",
           static_cast<int>(*options.detail));
    if (options.keep_age && options.keep_age->count() <= 0)
      fail(Errc::invalid_argument, handle_.path(), "the feed must keep commits for at least a millisecond");
    if (const uint64_t least = keep_pages_min * lane_->page_bytes();
        options.keep_bytes.value_or(least) < least)
      fail(Errc::invalid_argument, handle_.path(), "the feed must be allowed at least ", least, " bytes");
  }

  // SQLite's tables lie within tables of other names, so a setting for one of their names would never record anything.
  void refuse_sql_tables(const std::vector<std::string>& tables) {
    in_snapshot(*lane_, [&](PageReader& pages) {
      if (!tree::find_table_id(pages, "sqlite.pages")) return false;
      for (const std::string& table : tables) {
        if (tree::find_table_id(pages, table) || tree::find_table_id(pages, records::rows_table_name(table)))
          continue;
        fail(Errc::invalid_argument, handle_.path(),
             "is a SQLite database, whose own tables cannot be named for the feed; enable it for all tables, "
             "as ",
             "with --all, or to record a plain table beside them, create that first");
      }
      return true;
    });
  }

  // The name of some records stands for all their tables. Those that come later follow it by themselves (feed::detail_of).
  std::vector<std::string> with_tables_of_records(std::vector<std::string> names) {
    if (names.empty()) return names;
    const std::set<std::string> given(names.begin(), names.end());
    const std::set<std::string> owned = in_snapshot(*lane_, [&](PageReader& pages) {
      std::set<std::string> found;
      const auto note = [&](const std::string& table) {
        const std::optional<std::string> owner = records::find_owner(table);
        if (owner && given.contains(*owner) && !given.contains(table)) found.insert(table);
      };
      for (const tree::TableRecord& table : tree::list_tables(pages)) note(table.name);
      for (const FedTable& table : feed::list_fed_tables(pages)) note(table.name);
      return found;
    });
    names.insert(names.end(), owned.begin(), owned.end());
    return names;
  }

  // The flag is durable before the feed begins, so no release that would write without feeding can open the file.
  void flag_the_file() {
    handle_.require_features(feed_feature);
    const Region& region = handle_.log().region();
    const std::optional<Root> root =
        read_root(handle_.files().main_reader(), grid_of(region), newest_root(region));
    if (root && (root->features & feed_feature) != 0) return;
    commit([&](PageEditor& /*pages*/) { lane_->committer().draft().add_commit(); });
    handle_.checkpoint(handle_.deadline());
  }

  // Returns whether it started the feed.
  bool start_or_limit(PageEditor& pages, const FeedOptions& options) {
    const feed::Settings old = feed::Settings::read(pages);
    feed::Settings settings = old;
    const bool starts = !feed::is_enabled(pages);
    if (starts) {
      const FeedRetention usual;
      settings.keep_milliseconds = usual.age.count();
      settings.keep_bytes = usual.bytes;
      feed::start_after(pages, txn::sign(lane_->committer(), handle_.options().label));
    }
    if (options.keep_age) settings.keep_milliseconds = options.keep_age->count();
    if (options.keep_bytes) settings.keep_bytes = *options.keep_bytes;
    if (settings.keep_milliseconds != old.keep_milliseconds || settings.keep_bytes != old.keep_bytes)
      settings.write(pages);
    return starts;
  }

  // Each table takes a commit, which calls `start` first. Consumers are told, or they would take a table that was left
  // out for a while for one that did not change. A feed that is only starting has none.
  void set_details(const std::vector<std::string>& tables, std::optional<FeedDetail> given,
                   const std::function<bool(PageEditor&)>& start) {
    const std::vector<std::string> meant = with_tables_of_records(tables);
    std::vector<std::optional<Bytes>> names(meant.begin(), meant.end());
    if (names.empty()) names.emplace_back();
    for (const std::optional<Bytes>& table : names) {
      commit([&](PageEditor& pages) {
        const bool is_starting = start(pages);
        const FeedDetail old = table ? feed::detail_of(pages, *table)
                                     : static_cast<FeedDetail>(feed::Settings::read(pages).other_tables);
        const FeedDetail detail = given.value_or(std::max(old, FeedDetail::values));
        if (!feed::set_detail(pages, table, detail) || is_starting) return;
        feed::EventBuffer event;
        event.write({.kind = RowChange::Kind::set_detail,
                     .table = table.value_or(""),
                     .detail = detail,
                     .all_tables = !table});
        feed::append(pages, feed::FeedStore::read(pages),
                     txn::sign(lane_->committer(), handle_.options().label), {.events = event.bytes()});
      });
    }
  }

  void commit(const std::function<void(PageEditor&)>& edit) {
    last_ = txn::Chunker(handle_).commit(*lane_, [&](txn::Chunk& pages) { edit(pages.whole_commit()); });
  }

  // What cleanup cannot do now, a later commit does.
  void finish() {
    settle_commit(handle_, lane_->committer(), last_, handle_.deadline());
    if (!handle_.errors().attempt("cleanup.finish", [&] { engine_.cleanup().finish(*lane_); }))
      reached("txn.cleanup_left");
  }

  txn::Engine& engine_;
  Handle& handle_;
  Handle::LanePtr lane_;
  LogPosition last_{};
};

}  // namespace
}  // namespace ops

Point enable_feed(Database& database, const std::vector<std::string>& tables, const FeedOptions& options) {
  ops::FeedControl(database).enable(tables, options);
  return database.snapshot().point();
}

void disable_feed(Database& database, const std::vector<std::string>& tables) {
  ops::FeedControl control(database);
  tables.empty() ? control.end() : control.leave_out(tables);
}

void expire_feed(Database& database, Point through) {
  txn::Engine& engine = Database::State::engine_behind(database);
  if (ops::is_known(engine, database, through)) ops::FeedControl(database).expire(through.number);
}

FeedStatus feed_status(Database& database) {
  const txn::Engine::WorkspacePtr snapshot =
      ops::look_at_feeds_ends(Database::State::engine_behind(database));
  PageReader& pages = snapshot->lane();
  if (!feed::is_enabled(pages)) return {};
  const feed::FeedStore feed_store = feed::FeedStore::read(pages);
  const feed::FeedMark start = tree::list_volumes(pages).front().after;
  const feed::FeedMark last = feed::last_mark(pages, feed_store.newest);
  return {.enabled = true,
          .tables = feed::list_fed_tables(pages),
          .other_tables = static_cast<FeedDetail>(feed_store.settings.other_tables),
          .retention = {std::chrono::milliseconds(feed_store.settings.keep_milliseconds),
                        feed_store.settings.keep_bytes},
          .bytes = last.bytes - start.bytes,
          .start = ops::point_of(start),
          .start_time = ops::time_of(start),
          .last = ops::point_of(last),
          .last_time = ops::time_of(last)};
}

}  // namespace wharf
