// Reading the feed.
#include "api/for_bindings.h"
#include "c/handles.h"
#include "node/connection.h"

namespace wharf::node {
namespace {

// In the order of the C API's numbers.
constexpr std::array kinds{"put", "erase", "add", "eraseRange", "createTable", "dropTable", "setDetail"};
constexpr std::array details{"none", "keys", "values", "oldValues"};
static_assert(kinds.size() == WHARF_CHANGE_SET_DETAIL + 1 && details.size() == WHARF_FEED_OLD_VALUES + 1);

wharf_feed* feed_of(const Call& call) {
  return Connection::of(call).feeds.at(call.count(call[1])).get();
}

// (connection, call, epoch, number)
napi_value open(const Call& call) {
  Connection& connection = Connection::of(call);
  return Connection::in_own_thread(
      call, [&connection, handle = connection.handle(), after = call.point_at(2)]() -> Finish {
        wharf_feed* opened = nullptr;
        check(wharf_feed_open(handle->db.get(), after, &opened));
        const std::shared_ptr<wharf_feed> feed(opened,
                                               [handle](wharf_feed* ending) { wharf_feed_close(ending); });
        return [&connection, feed](const Js& js) { return js.number(connection.feeds.add(feed)); };
      });
}

// (connection, call, epoch, number)
napi_value expect(const Call& call) {
  const wharf_point after = call.point_at(2);
  return call.number(Connection::of(call).begin_wait(call.count(call[1]), [&](auto* notifier, auto* wait) {
    return wharf_expect_feed(notifier, after, wait);
  }));
}

// Undefined if the caller is to wait, with `expect`.
napi_value next_commit(const Call& call) {
  wharf_db& db = *Connection::of(call).db();
  if (check(c::guarded([&] { return is_taking_copy(db); }))) return nullptr;
  wharf_feed_commit commit{};
  if (!check(wharf_feed_next(feed_of(call), 0, &commit))) return nullptr;
  return call.object({{"point", call.point(commit.point)},
                      {"time", call.get(napi_create_date, static_cast<double>(commit.time_ms))},
                      {"label", call.string(commit.label)}});
}

napi_value rewind(const Call& call) {
  check(wharf_feed_rewind(feed_of(call)));
  return nullptr;
}

napi_value next_change(const Call& call) {
  wharf_row_change change{};
  if (!check(wharf_feed_next_change(feed_of(call), &change))) return nullptr;
  const auto has = [&](unsigned flag) { return (change.flags & flag) != 0; };
  const auto buffer_if = [&](unsigned flag, wharf_bytes bytes) {
    return has(flag) ? call.buffer(bytes) : call.undefined();
  };
  const bool is_setting = change.kind == WHARF_CHANGE_SET_DETAIL;
  return call.object({{"kind", call.string(kinds.at(change.kind))},
                      {"table", has(WHARF_ALL_TABLES) ? call.undefined() : call.string(change.table)},
                      {"key", call.buffer(change.key)},
                      {"value", buffer_if(WHARF_HAS_VALUE, change.value)},
                      {"end", buffer_if(WHARF_HAS_END, change.end)},
                      {"amount", call.get(napi_create_bigint_int64, change.amount)},
                      {"knowsOld", call.boolean(has(WHARF_KNOWS_OLD))},
                      {"oldValue", buffer_if(WHARF_HAS_OLD_VALUE, change.old_value)},
                      {"detail", is_setting ? call.string(details.at(change.detail)) : call.undefined()}});
}

napi_value close(const Call& call) {
  Connection::of(call).feeds.remove(call.count(call[1]));
  return nullptr;
}

}  // namespace

void export_feed(const Js& js, napi_value exports) {
  export_functions(js, exports,
                   {{"openFeed", open},
                    {"expectFeed", expect},
                    {"nextCommit", next_commit},
                    {"rewindFeed", rewind},
                    {"nextChange", next_change},
                    {"closeFeed", close}});
}

}  // namespace wharf::node
