#include "protocol/host_record.h"

#include <charconv>

namespace wharf::cluster {
namespace {

constexpr std::string_view first_line = "wharf-host 1\n";
constexpr std::string_view last_line = "end\n";

using Words = std::vector<std::string>;

[[noreturn]] void refuse_as_damaged() {
  throw Refused("it is damaged");
}

// Each field as the values of its lines. One that has its default value has no line.
Words words_of(const std::string& text) {
  return text.empty() ? Words() : Words{text};
}
Words words_of(uint64_t number) {
  return {std::to_string(number)};
}
Words words_of(bool flag) {
  return flag ? Words{"1"} : Words();
}
Words words_of(const HostRecord::Yield& yield) {
  return {std::to_string(yield.last.term), std::to_string(yield.last.number),
          std::to_string(yield.last.digest), std::to_string(yield.to_term)};
}
template <class Value>
Words words_of(const std::optional<Value>& value) {
  return value ? words_of(*value) : Words();
}
Words words_of(const Words& words) {
  return words;
}
Words words_of(const std::set<std::string>& words) {
  return {words.begin(), words.end()};
}
Words words_of(const std::vector<uint64_t>& numbers) {
  Words words;
  for (const uint64_t number : numbers) words.push_back(std::to_string(number));
  return words;
}
Words words_of(const std::map<Name, std::string>& hosts) {
  Words words;
  for (const auto& [name, address] : hosts) words.emplace_back(name).append(" ").append(address);
  return words;
}

uint64_t number_in(const std::string& word) {
  uint64_t number = 0;
  const char* const end = word.data() + word.size();
  if (word.empty() || std::from_chars(word.data(), end, number).ptr != end) refuse_as_damaged();
  return number;
}

// There is at least one word.
void parse(const Words& words, std::string& text) {
  text = words.front();
}
void parse(const Words& words, uint64_t& number) {
  number = number_in(words.front());
}
void parse(const Words& /*words*/, bool& flag) {
  flag = true;
}
void parse(const Words& words, HostRecord::Yield& yield) {
  if (words.size() != 4) refuse_as_damaged();
  yield = {{number_in(words[0]), number_in(words[1]), number_in(words[2])}, number_in(words[3])};
}
template <class Value>
void parse(const Words& words, std::optional<Value>& value) {
  parse(words, value.emplace(Value{}));
}
void parse(const Words& words, Words& into) {
  into = words;
}
void parse(const Words& words, std::set<std::string>& into) {
  into.insert(words.begin(), words.end());
}
void parse(const Words& words, std::vector<uint64_t>& numbers) {
  for (const std::string& word : words) numbers.push_back(number_in(word));
}
void parse(const Words& words, std::map<Name, std::string>& hosts) {
  for (const std::string& word : words) {
    const size_t space = word.find(' ');
    if (space == std::string::npos) refuse_as_damaged();
    hosts[word.substr(0, space)] = word.substr(space + 1);
  }
}

void for_each_field(auto& record, const auto& visit) {
  visit("name", record.name);
  visit("address", record.address);
  visit("key-file", record.key_file);
  visit("list-version", record.list_version);
  visit("path-checksum", record.path_checksum);
  visit("lost", record.lost);
  visit("lost-in-version", record.lost_in_version);
  visit("old-host", record.old_hosts);
  visit("old-epoch", record.old_terms);
  visit("yield", record.yield);
  visit("seeks-quorum", record.seeks_quorum);
  visit("suspended-epoch", record.suspended_term);
  visit("founder-epoch", record.founder_term);
  visit("etcd-database", record.etcd.database);
  visit("etcd-ca", record.etcd.authority_file);
  visit("etcd-cert", record.etcd.certificate_file);
  visit("etcd-key", record.etcd.key_file);
  visit("etcd-login", record.etcd.login_file);
  visit("etcd-url", record.etcd.endpoints);
}

}  // namespace

std::string encode(const HostRecord& record) {
  std::string text(first_line);
  for_each_field(record, [&](const std::string& key, const auto& field) {
    for (const std::string& word : words_of(field)) {
      if (word.find('\n') != std::string::npos) throw Refused("the " + key + " has a line break in it");
      text.append(key).append(" ").append(word).append("\n");
    }
  });
  return text.append(last_line);
}

HostRecord decode_host_record(std::string_view text) {
  if (!text.starts_with(first_line)) throw Refused("it is damaged, or of a later release");
  std::map<std::string, Words> lines;
  for (text.remove_prefix(first_line.size()); text != last_line;) {
    const size_t space = text.find(' '), end = text.find('\n');
    if (end == std::string_view::npos || space > end) refuse_as_damaged();
    lines[std::string(text.substr(0, space))].emplace_back(text.substr(space + 1, end - space - 1));
    text.remove_prefix(end + 1);
  }
  HostRecord record;
  for_each_field(record, [&](const std::string& key, auto& field) {
    if (const auto found = lines.extract(key)) parse(found.mapped(), field);
  });
  if (!lines.empty()) refuse_as_damaged();
  return record;
}

}  // namespace wharf::cluster
