// A call looks at the files twice, and they change in between.
#include <barrier>

#include "files/archive_status.h"
#include "operations/fixture.h"
#include "platform/calls.h"
#include "platform/instrumented/hooks.h"

namespace wharf::test {
namespace {

TEST(SecondLook, ALostTicketIsReportedAsLostThoughTheFilesFailJustAfter) {
  const TempDir dir;
  const Ticket foreign = Database::open(dir.file("other")).update_deferred([](Transaction& change) {
    change.create_table("t");
  });
  put_rows(Database::open(dir.file()), "t", {{"key", "value"}});
  Child reader([&] {
    Database onlooker = open_as_onlooker(dir.file());
    instrumented::on_step([](std::string_view step) {
      if (step == "outcome.ticket_lost") calls.status_error = EIO;
    });
    EXPECT_THAT([&] { return onlooker.snapshot(Freshness::at_least(Ticket{foreign.token})); },
                FailsWith(Errc::outcome_unknown, "was not recovered"));
  });
  EXPECT_TRUE(reader.succeeds());
}

TEST(SecondLook, AnArchiverUsesTheStatusFileThatAnotherHasJustMade) {
  const TempDir dir;
  put_rows(Database::open(dir.file()), "t", {{"key", "value"}});
  const platform::File main = platform::File::open(dir.file(), platform::Access::write).value();
  constexpr int archivers = 4, places = 100;
  std::barrier together(archivers);
  std::vector<std::jthread> threads(archivers);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int place = 0; place < places; ++place) {
        together.arrive_and_wait();
        EXPECT_NO_THROW(archive::StatusFile(main).write({.place = key_of(place)}));
      }
    });
  }
  threads.clear();
  EXPECT_EQ(archive::read_statuses(main.path()).size(), places);
}

}  // namespace
}  // namespace wharf::test
