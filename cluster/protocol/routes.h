// Carries a standby's requests to an applier on the primary, and the verdicts back.
//
// A *route* joins the two for at most one term and one link. It delivers in order, and never sends anything twice: a message that
// is missed ends the route, and the standby begins another. The engine then finds out from the log what had committed, so no
// safety rests on anything here but that order. A primary has a route to itself, which settles what its programs had sent to the last one.
#pragma once

#include "protocol/context.h"

namespace wharf::cluster {

// A standby sends no further request while the applier has this much to take. Its acknowledgements queue behind them.
inline constexpr uint64_t request_window_bytes = 256 << 10;

class OutgoingRoute {
 public:
  // `primary` is empty unless this host can and may send to one.
  void step(const Context& context, const Name& primary, uint64_t term);
  void receive(const Context& context, const Name& from, const Verdicts& verdicts);
  void forget(Engine& engine, const Name& peer);

  bool is_answered() const { return route_ && route_->received != 0; }

 private:
  struct Route {
    Name primary;
    uint64_t sent = 0;  // messages
    uint64_t received = 0;
    uint64_t bytes_sent = 0;
    uint64_t bytes_taken = 0;
    Time sent_at{};
  };

  void lose(Engine& engine);
  void give_up(const Context& context, const std::string& cause);

  std::optional<Route> route_;
  uint64_t term_ = 0;
  uint64_t number_ = 0;  // of the latest route
  Time begin_at_{};
};

class IncomingRoutes {
 public:
  // What the node is at this moment. Requests wait until its term is open.
  struct Office {
    const Record& record;
    uint64_t term = 0;  // 0 unless it leads
    bool is_open = false;
  };

  void step(const Context& context, const Office& office);
  void receive(const Context& context, const Office& office, const Name& from, const Requests& requests);
  void forget(Engine& engine, const Name& peer);

 private:
  struct Route {
    uint64_t number = 0;
    uint64_t term = 0;
    bool may_write = false;  // or else it only fences
    bool has_ended = false;
    bool has_applier = false;
    bool owes_answer = true;
    uint64_t sent = 0;
    uint64_t received = 0;
    uint64_t bytes_received = 0;
    uint64_t bytes_told = 0;  // that the standby knows to be taken
    Packets waiting;
  };

  static void serve(const Context& context, const Name& host, Route& route);
  static void end(const Context& context, const Name& host, Route& route, const std::string& cause);

  std::map<Name, Route> routes_;  // the latest of each link
};

}  // namespace wharf::cluster
