#include "protocol/linked_node.h"

namespace wharf::cluster {

void LinkedNode::disconnected(const Name& peer) {
  if (links_.is_open(peer)) engine_->note_lost_link();
  close_link(peer);
  output_.forget(peer);
}

void LinkedNode::receive(const Name& peer, const Message& message, Time now) {
  const Context context = context_at(now);
  if (links_.is_open(peer)) close_if_silent(context, peer);  // first, since this node may have been paused
  if (!links_.is_open(peer)) return;
  try {
    dispatch(context, peer, message);
  } catch (const Refused& refused) {
    context.refuse(peer, refused.what());
    hang_up(peer);
  }
}

void LinkedNode::hang_up(const Name& peer) {
  if (links_.is_open(peer)) engine_->note_lost_link();
  close_link(peer);
  output_.hang_ups.insert(peer);
}

void LinkedNode::tend_installation(const Context& context, const Name& primary) try {
  if (engine_->end_installation()) context.note("copied the database as of " + to_string(engine_->last()));
} catch (const Refused& refused) {
  if (!links_.is_open(primary)) return context.note(refused.what());
  context.refuse(primary, refused.what());
  hang_up(primary);
}

void LinkedNode::close_if_silent(const Context& context, const Name& peer) {
  if (context.now - links_.last_round_trip(peer) < settings_.link_timeout) return;
  context.note("'" + peer + "' has stopped answering");
  hang_up(peer);
}

}  // namespace wharf::cluster
