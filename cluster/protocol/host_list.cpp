#include "protocol/host_list.h"

#include <algorithm>
#include <cstring>

namespace wharf::cluster {
namespace {

using State = ListedHost::State;

constexpr uint8_t format = 1;
constexpr size_t past_max = 32;

void put(std::string& bytes, auto number) {
  bytes.append(reinterpret_cast<const char*>(&number), sizeof number);
}

void put_text(std::string& bytes, const std::string& text) {
  put(bytes, static_cast<uint8_t>(text.size()));
  bytes += text;
}

std::string bytes_of(const HostList& list) {
  std::string bytes;
  put(bytes, format);
  put(bytes, list.term);
  put(bytes, list.changes);
  put(bytes, static_cast<uint8_t>(list.past.size()));
  for (const uint64_t term : list.past) put(bytes, term);
  put(bytes, static_cast<uint16_t>(list.hosts.size()));
  for (const ListedHost& host : list.hosts) {
    put(bytes, host.state);
    put_text(bytes, host.name);
    put_text(bytes, host.address.size() <= UINT8_MAX ? host.address : "");
  }
  return bytes;
}

// False if only the names are left.
bool shorten(HostList& list) {
  if (!list.past.empty()) {
    list.past.erase(list.past.begin());
  } else if (const auto lost = std::ranges::find(list.hosts, State::lost, &ListedHost::state);
             lost != list.hosts.end()) {
    list.hosts.erase(lost);
  } else {
    const auto has_address = [](const ListedHost& host) { return !host.address.empty(); };
    const auto found = std::ranges::find_if(list.hosts, has_address);
    if (found == list.hosts.end()) return false;
    found->address.clear();
  }
  return true;
}

class Reader {
 public:
  explicit Reader(std::string_view bytes) : rest_(bytes) {}

  template <class Number>
  Number number() {
    Number value{};
    std::memcpy(&value, take(sizeof value).data(), sizeof value);
    return value;
  }
  std::string text() { return std::string(take(number<uint8_t>())); }

 private:
  std::string_view take(size_t size) {
    if (size > rest_.size()) throw Refused("the database's list of hosts is damaged");
    return std::exchange(rest_, rest_.substr(size)).substr(0, size);
  }

  std::string_view rest_;
};

}  // namespace

bool HostList::has_replaced(uint64_t other) const {
  return other < term && (past.empty() || other < past.front() || std::ranges::binary_search(past, other));
}

void HostList::add_past(uint64_t other) {
  if (other >= term || (!past.empty() && has_replaced(other))) return;
  past.insert(std::ranges::upper_bound(past, other), other);
  if (past.size() > past_max) past.erase(past.begin());
}

const ListedHost* HostList::find(const Name& name) const {
  const auto found = std::ranges::find(hosts, name, &ListedHost::name);
  return name.empty() || found == hosts.end() ? nullptr : &*found;
}

ListedHost* HostList::find(const Name& name) {
  return const_cast<ListedHost*>(std::as_const(*this).find(name));
}

// Several hosts may have had one address in turn.
void HostList::mark_lost(const std::string& name_or_address) {
  if (ListedHost* host = find(name_or_address)) {
    host->state = State::lost;
    return;
  }
  if (std::ranges::count(hosts, name_or_address, &ListedHost::address) == 0)
    hosts.push_back({"", name_or_address});
  for (ListedHost& host : hosts) {
    if (host.address == name_or_address) host.state = State::lost;
  }
}

std::vector<Name> HostList::unaware_of(const Name& name) const {
  std::vector<Name> names;
  const ListedHost* own = find(name);
  if (own == nullptr || own->state != State::joining) return names;
  for (const ListedHost* host = hosts.data(); host != own; ++host) {
    if (!host->is_lost() && host->state != State::primary) names.push_back(host->name);
  }
  return names;
}

std::string encode(HostList list, size_t bytes_max) {
  while (bytes_of(list).size() > bytes_max) {
    if (!shorten(list))
      throw Refused(
          "the names of all hosts do not fit in the " + std::to_string(bytes_max) +
          " bytes that this database's page size leaves for them; remove a host, or use a shorter --name");
  }
  return bytes_of(list);
}

std::optional<HostList> decode_host_list(std::string_view bytes, uint64_t term) {
  Reader reader(bytes);
  const auto found_format = reader.number<uint8_t>();
  if (found_format == 0) return std::nullopt;
  if (found_format != format) throw Refused("the database's list of hosts is of a later release");
  HostList list;
  list.term = reader.number<uint64_t>();
  if (list.term != term) return std::nullopt;
  list.changes = reader.number<uint32_t>();
  list.past.resize(reader.number<uint8_t>());
  for (uint64_t& each : list.past) each = reader.number<uint64_t>();
  list.hosts.resize(reader.number<uint16_t>());
  for (ListedHost& host : list.hosts) {
    host.state = reader.number<State>();
    host.name = reader.text();
    host.address = reader.text();
    if (host.state > State::lost) throw Refused("the database's list of hosts is damaged");
  }
  return list;
}

}  // namespace wharf::cluster
