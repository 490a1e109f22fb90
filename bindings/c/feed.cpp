// The feed.
#include "c/handles.h"

using namespace wharf;
using namespace wharf::c;

struct wharf_feed : Feed {
  explicit wharf_feed(Feed feed) : Feed(std::move(feed)) {}
};

namespace {

static_assert(static_cast<int>(FeedDetail::old_values) == WHARF_FEED_OLD_VALUES);
static_assert(static_cast<int>(RowChange::Kind::set_detail) == WHARF_CHANGE_SET_DETAIL);

std::vector<std::string> names_of(const char* const* tables, size_t count) {
  return {tables, tables + count};
}

}  // namespace

wharf_status wharf_feed_enable(wharf_db* db, const char* const* tables, size_t table_count, int detail,
                               uint64_t keep_age_ms, uint64_t keep_bytes, wharf_point* start) {
  FeedOptions options{.detail = static_cast<FeedDetail>(detail)};
  if (keep_age_ms != 0) options.keep_age.emplace(std::min<uint64_t>(keep_age_ms, INT64_MAX));
  if (keep_bytes != 0) options.keep_bytes = keep_bytes;
  return guarded([&] { deliver(enable_feed(*db, names_of(tables, table_count), options), start); });
}

wharf_status wharf_feed_disable(wharf_db* db, const char* const* tables, size_t table_count) {
  return guarded([&] { disable_feed(*db, names_of(tables, table_count)); });
}

wharf_status wharf_feed_expire(wharf_db* db, wharf_point through) {
  return guarded([&] { expire_feed(*db, {through.epoch, through.number}); });
}

wharf_status wharf_feed_status(wharf_db* db, wharf_point* start, wharf_point* last, wharf_field_visitor visit,
                               void* context) {
  return guarded([&] {
    const FeedStatus status = feed_status(*db);
    if (!status.enabled) return false;
    deliver(status.start, start);
    deliver(status.last, last);
    Reporter{visit, context}("", status);
    return true;
  });
}

wharf_status wharf_feed_point_before(wharf_db* db, int64_t time_ms, wharf_point* point) {
  return guarded(
      [&] { deliver(feed_point_before(*db, FeedTime(std::chrono::milliseconds(time_ms))), point); });
}

wharf_status wharf_feed_open(wharf_db* db, wharf_point after, wharf_feed** feed) {
  *feed = nullptr;
  return guarded([&] { *feed = new wharf_feed(db->feed({after.epoch, after.number})); });
}

wharf_status wharf_feed_next(wharf_feed* feed, uint64_t timeout_ns, wharf_feed_commit* commit) {
  return guarded([&] {
    const FeedCommit* const next = feed->next(bindings::to_duration(timeout_ns));
    if (next == nullptr) return false;
    *commit = {
        {next->point.epoch, next->point.number}, next->time.time_since_epoch().count(), to_c(next->label)};
    return true;
  });
}

wharf_status wharf_feed_next_change(wharf_feed* feed, wharf_row_change* change) {
  return guarded([&] {
    const RowChange* const next = feed->next_change();
    if (next == nullptr) return false;
    const auto flag_if = [](bool is_so, unsigned flag) { return is_so ? flag : 0; };
    *change = {.kind = static_cast<int>(next->kind),
               .flags = flag_if(next->value.has_value(), WHARF_HAS_VALUE) |
                        flag_if(next->end.has_value(), WHARF_HAS_END) |
                        flag_if(next->knows_old, WHARF_KNOWS_OLD) |
                        flag_if(next->old_value.has_value(), WHARF_HAS_OLD_VALUE) |
                        flag_if(next->all_tables, WHARF_ALL_TABLES),
               .table = to_c(next->table),
               .key = to_c(next->key),
               .value = to_c(next->value.value_or("")),
               .end = to_c(next->end.value_or("")),
               .old_value = to_c(next->old_value.value_or("")),
               .amount = next->amount,
               .detail = static_cast<int>(next->detail)};
    return true;
  });
}

wharf_status wharf_feed_rewind(wharf_feed* feed) {
  return guarded([&] { feed->rewind(feed->point()); });
}

wharf_status wharf_feed_position(wharf_feed* feed, wharf_position* position) {
  return guarded([&] { deliver(feed->position(), position); });
}

void wharf_feed_close(wharf_feed* feed) {
  delete feed;
}
