#include "commit/ticket_queue.h"

#include <gtest/gtest.h>

#include "handle/handle.h"
#include "support/temp_dir.h"

namespace wharf {
namespace {

// Those in front look most often. If each went only as far as its own ticket, every survivor of a killed crowd would cost a standstill.
TEST(TicketQueue, OneStandstillPassesTheDeadBehindTheWaiterWhoSeesIt) {
  const test::TempDir directory;
  Handle handle(directory.file(), {});
  const Region& region = handle.log().region();
  TicketQueueState& state = region->admission.single;
  TicketQueue survivor(region, state), newcomer(region, state);
  state.tickets.fetch_add(200);
  ASSERT_TRUE(survivor.enter());
  state.tickets.fetch_add(200);
  survivor.await(Deadline(Deadline::forever));
  EXPECT_FALSE(newcomer.enter());
}

}  // namespace
}  // namespace wharf
