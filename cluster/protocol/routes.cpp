#include "protocol/routes.h"

namespace wharf::cluster {
namespace {

// An honest standby passes its window by one request, and by what its small ones weigh beyond their bytes.
constexpr uint64_t queued_bytes_max = 16 * request_window_bytes;

}  // namespace

// An empty message begins a route, and later ones let both ends notice that they have missed the last of the other's.
void OutgoingRoute::step(const Context& context, const Name& primary, uint64_t term) {
  if (std::exchange(term_, term) != term) {
    if (route_) lose(context.engine);
    begin_at_ = context.now;  // whatever the last primary had against it
  }
  if (route_ && route_->primary != primary) lose(context.engine);
  Forwarding* forwarding = context.engine.forwarding();
  if (forwarding == nullptr) return;
  if (!route_) {
    if (primary.empty() || context.now < begin_at_) return void(forwarding->take_requests(0));
    route_ = {.primary = primary};
    ++number_;
    forwarding->begin_route();
  }
  Route& route = *route_;
  const uint64_t untaken = std::min(route.bytes_sent - route.bytes_taken, request_window_bytes);
  Packets packets = forwarding->take_requests(request_window_bytes - untaken);
  if (packets.empty() && route.sent != 0 && context.now - route.sent_at < context.settings.heartbeat) return;
  route.bytes_sent += weight_of(packets);
  route.sent_at = context.now;
  context.send(primary, Requests{term, number_, route.sent++, std::move(packets)});
}

void OutgoingRoute::receive(const Context& context, const Name& from, const Verdicts& verdicts) try {
  if (!route_ || from != route_->primary || verdicts.route != number_) return;
  if (verdicts.has_ended) return give_up(context, verdicts.cause);
  if (verdicts.sequence < route_->received) return;
  if (verdicts.sequence != route_->received++) return give_up(context, {});
  if (verdicts.bytes_taken > route_->bytes_sent) throw Refused("it has taken requests that nobody made");
  route_->bytes_taken = verdicts.bytes_taken;
  for (const std::string& packet : verdicts.packets) context.engine.forwarding()->deliver(packet);
} catch (const Refused& refused) {
  give_up(context, refused.what());
}

void OutgoingRoute::forget(Engine& engine, const Name& peer) {
  if (route_ && route_->primary == peer) lose(engine);
}

void OutgoingRoute::lose(Engine& engine) {
  route_.reset();
  engine.forwarding()->lose_route();
}

void OutgoingRoute::give_up(const Context& context, const std::string& cause) {
  if (!cause.empty()) context.note("the primary has stopped taking this host's commits: " + cause);
  begin_at_ = context.now + (cause.empty() ? context.settings.tick() : context.settings.heartbeat);
  lose(context.engine);
}

void IncomingRoutes::step(const Context& context, const Office& office) {
  for (auto& [host, route] : routes_) {
    if (route.has_ended) continue;
    if (route.term != office.term || !office.record.has_route(host) ||
        route.may_write != office.record.may_write(host)) {
      end(context, host, route, {});
    } else if (office.is_open) {
      serve(context, host, route);
    }
  }
}

void IncomingRoutes::receive(const Context& context, const Office& office, const Name& from,
                             const Requests& requests) {
  Route& route = routes_[from];
  if (requests.route < route.number) return;
  if (requests.route > route.number) {
    if (route.has_applier) context.engine.forwarding()->stop_applier(from);
    route = {.number = requests.route, .term = requests.term, .may_write = office.record.may_write(from)};
  }
  if (requests.sequence < route.received) return;
  // The two hosts learn of a change in etcd at different times, so none of this is worth a word.
  if (route.has_ended || requests.sequence != route.received++ || route.term != office.term ||
      !office.record.has_route(from) || context.engine.forwarding() == nullptr)
    return end(context, from, route, {});
  route.bytes_received += weight_of(requests.packets);
  if (route.bytes_received - route.bytes_told > queued_bytes_max)
    return end(context, from, route, "it sends more requests than it has room for");
  route.owes_answer |= requests.packets.empty();
  // An applier need not wait for this turn's other work.
  if (route.has_applier && !requests.packets.empty())
    return context.engine.forwarding()->apply(from, requests.packets);
  route.waiting.insert(route.waiting.end(), requests.packets.begin(), requests.packets.end());
}

void IncomingRoutes::forget(Engine& engine, const Name& peer) {
  const auto found = routes_.extract(peer);
  if (found && found.mapped().has_applier) engine.forwarding()->stop_applier(peer);
}

void IncomingRoutes::serve(const Context& context, const Name& host, Route& route) try {
  Forwarding& forwarding = *context.engine.forwarding();
  if (!route.has_applier) forwarding.start_applier(host, route.may_write);
  route.has_applier = true;
  if (!route.waiting.empty()) forwarding.apply(host, std::exchange(route.waiting, {}));
  Forwarding::Progress progress = forwarding.progress_of(host);
  const bool has_made_room = progress.bytes_taken - route.bytes_told >= request_window_bytes / 4;
  if (std::exchange(route.owes_answer, false) || has_made_room || !progress.verdicts.empty()) {
    route.bytes_told = progress.bytes_taken;
    context.send(host, Verdicts{route.number, route.sent++, std::move(progress.verdicts), route.bytes_told});
  }
  if (progress.failure) throw Refused(*progress.failure);
} catch (const Refused& refused) {
  end(context, host, route, refused.what());
}

void IncomingRoutes::end(const Context& context, const Name& host, Route& route, const std::string& cause) {
  if (route.has_applier) context.engine.forwarding()->stop_applier(host);
  route = {.number = route.number, .has_ended = true};
  if (!cause.empty()) context.note("stopped taking the commits of '" + host + "': " + cause);
  context.send(host, Verdicts{.route = route.number, .has_ended = true, .cause = cause});
}

}  // namespace wharf::cluster
