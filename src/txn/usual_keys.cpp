#include "txn/usual_keys.h"

namespace wharf::txn {
namespace {

constexpr size_t place_count = 256;
constexpr uint8_t votes_max = 16;  // so that old habits fade

}  // namespace

void UsualKeys::vote_for(Table table, Bytes key) {
  Place& place = places_[(std::hash<Bytes>{}(key) ^ table.id) % place_count];
  if (place.table == table && place.key() == key) {
    if (place.votes < votes_max) ++place.votes;
  } else if (place.votes > 1) {
    --place.votes;
  } else {
    place = {.table = table, .votes = 1, .key_bytes = static_cast<uint8_t>(key.size())};
    key.copy(place.key_room.data(), key.size());
  }
}

void UsualKeys::for_each(const std::function<bool(Table, Bytes)>& visit) {
  places_.resize(place_count);
  for (const Place& place : places_) {
    if (place.votes > 1 && !visit(place.table, place.key())) return;
  }
}

}  // namespace wharf::txn
