/* Event loops for C. Each function does what its namesake in events.h does, under the rules of wharf_c.h. */
#ifndef WHARF_EVENTS_C_H
#define WHARF_EVENTS_C_H

#include "wharf/wharf_c.h"

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

typedef struct wharf_notifier wharf_notifier;

wharf_status wharf_notifier_open(wharf_db* db, wharf_notifier** notifier);
void wharf_notifier_close(wharf_notifier* notifier); /* accepts NULL */
wharf_status wharf_notifier_descriptor(wharf_notifier* notifier, int* descriptor);

/* Each sets `*wait` to a number that is never 0. `begin` and `end` may be NULL for no bound. */
wharf_status wharf_expect_durable(wharf_notifier* notifier, wharf_ticket ticket, uint64_t* wait);
wharf_status wharf_expect_commit(wharf_notifier* notifier, wharf_position after, uint64_t* wait);
wharf_status wharf_expect_change(wharf_notifier* notifier, wharf_table table, const wharf_bytes* begin,
                                 const wharf_bytes* end, wharf_position after, uint64_t* wait);
wharf_status wharf_expect_feed(wharf_notifier* notifier, wharf_point after, uint64_t* wait);
wharf_status wharf_notifier_cancel(wharf_notifier* notifier, uint64_t wait);

/* Takes one event, sets `*wait` to its number, and returns how that wait ended. With no event, `*wait` is 0 and the
 * result is WHARF_ABSENT. `position` and `certain` are as for wharf_wait_for_change, and may be NULL. */
wharf_status wharf_notifier_next(wharf_notifier* notifier, uint64_t* wait, wharf_position* position,
                                 int* certain);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif

#endif
