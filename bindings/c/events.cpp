#include "wharf/events.h"

#include "c/handles.h"
#include "wharf/wharf_events_c.h"

using namespace wharf;
using namespace wharf::c;

struct wharf_notifier : Notifier {};

wharf_status wharf_notifier_open(wharf_db* db, wharf_notifier** notifier) {
  *notifier = nullptr;
  return guarded([&] { *notifier = new wharf_notifier{Notifier(*db)}; });
}

void wharf_notifier_close(wharf_notifier* notifier) {
  delete notifier;
}

wharf_status wharf_notifier_descriptor(wharf_notifier* notifier, int* descriptor) {
  return guarded([&] { *descriptor = notifier->descriptor(); });
}

wharf_status wharf_expect_durable(wharf_notifier* notifier, wharf_ticket ticket, uint64_t* wait) {
  return guarded([&] { *wait = notifier->expect_durable({ticket}); });
}

wharf_status wharf_expect_commit(wharf_notifier* notifier, wharf_position after, uint64_t* wait) {
  return guarded([&] { *wait = notifier->expect_commit(after); });
}

wharf_status wharf_expect_change(wharf_notifier* notifier, wharf_table table, const wharf_bytes* begin,
                                 const wharf_bytes* end, wharf_position after, uint64_t* wait) {
  return guarded([&] { *wait = notifier->expect_change({table}, range_of(begin, end), after); });
}

wharf_status wharf_expect_feed(wharf_notifier* notifier, wharf_point after, uint64_t* wait) {
  return guarded([&] { *wait = notifier->expect_feed({after.epoch, after.number}); });
}

wharf_status wharf_notifier_cancel(wharf_notifier* notifier, uint64_t wait) {
  return guarded([&] { notifier->cancel(wait); });
}

wharf_status wharf_notifier_next(wharf_notifier* notifier, uint64_t* wait, wharf_position* position,
                                 int* certain) {
  *wait = 0;
  return guarded([&] {
    const std::optional<Event> event = notifier->next();
    if (!event) return false;
    *wait = event->wait;
    if (event->failure) std::rethrow_exception(event->failure);
    deliver(event->change.position, position);
    if (certain != nullptr) *certain = event->change.kind == Change::Kind::certain;
    return true;
  });
}
