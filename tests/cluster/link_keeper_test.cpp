// A connection whose loop is away, and its peer.
#include "net/link_keeper.h"

#include <csignal>

#include "etcd_server.h"
#include "refusals.h"

namespace wharf::cluster::test {
namespace {

using namespace std::chrono_literals;

class BusyEnd : public testing::Test {
 protected:
  BusyEnd() {
    std::signal(SIGPIPE, SIG_IGN);
    std::array<int, 2> ends{-1, -1};
    socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data());
    busy_ = std::make_shared<SharedConnection>(tls_, Descriptor(ends[0], "make sockets"),
                                               Greeting{.from = "a", .to = "b"});
    awake_.emplace(tls_, Descriptor(ends[1], "make sockets"), Greeting{.from = "b"});
    for (bool ours = false, theirs = false; !ours || !theirs;) {
      ours = ours || busy_->greet();
      theirs = theirs || awake_->greet();
    }
    keeper_.keep(busy_);
  }

  void await_round_trips(size_t count) {
    await("round trips", [&] {
      EXPECT_FALSE(awake_->receive());
      awake_->flush();
      count -= std::min(count, awake_->take_round_trips().size());
      return count == 0;
    });
  }

  TlsContext tls_{Keys{Key{1}}};
  std::shared_ptr<SharedConnection> busy_;
  std::optional<SharedConnection> awake_;
  LinkKeeper keeper_{2ms};
};

TEST_F(BusyEnd, BothEndsMakeRoundTripsAndNoMessageIsLostOrReordered) {
  const std::vector<Message> sent{Refusal{std::string(1 << 20, 'x')}, Capacity{1}, Capacity{2}};
  for (const Message& message : sent) awake_->send(message);
  await_round_trips(5);
  EXPECT_FALSE(awake_->take_sign_of_work());  // or a primary that hangs would never be replaced
  EXPECT_TRUE(keeper_.take_news());
  EXPECT_GE(busy_->take_round_trips().size(), 2U);
  ASSERT_TRUE(busy_->has_queued());
  for (const Message& message : sent) EXPECT_TRUE(busy_->receive() == message);
}

TEST_F(BusyEnd, TheLoopLearnsOfAClosedLinkAfterWhatHadArrived) {
  awake_->send(Capacity{1});
  await_round_trips(2);
  awake_.reset();
  EXPECT_TRUE(busy_->receive() == Message(Capacity{1}));
  await("the link to close", [&] { return refusal_of([&] { busy_->receive(); }) != "(accepted)"; });
}

}  // namespace
}  // namespace wharf::cluster::test
