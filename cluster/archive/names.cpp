#include "archive/names.h"

#include <fmt/format.h>

#include <bit>
#include <charconv>

namespace wharf::archive {
namespace {

template <class Name>
using Words = std::array<uint64_t, sizeof(Name) / sizeof(uint64_t)>;

// The first is padded, so that names sort by it.
template <class Name>
std::string words_of(const Name& name) {
  const auto words = std::bit_cast<Words<Name>>(name);
  return fmt::format("{:016x}-{:x}", words.front(), fmt::join(words.begin() + 1, words.end(), "-"));
}

}  // namespace

std::string LogName::text() const {
  return fmt::format("{}/{:013x}/{}", folder, serial >> 12, words_of(*this));
}

std::string BaseName::text() const {
  return fmt::format("{}/{}", folder, words_of(*this));
}

std::string PartName::text() const {
  return fmt::format("{}/{:016x}/{}", folder, base, words_of(*this));
}

std::string LineageName::text() const {
  return fmt::format("{}/{}", folder, words_of(*this));
}

std::string HoldName::text() const {
  return fmt::format("{}/{}", folder, words_of(*this));
}

std::string OwnHeadName::text() const {
  return fmt::format("{}/{}", folder, words_of(*this));
}

std::string DatabaseName::text() const {
  return fmt::format("{}/{}", folder, words_of(*this));
}

std::string ReignName::text() const {
  return fmt::format("{}/{}", folder, words_of(*this));
}

std::string YieldName::text() const {
  return fmt::format("{}/{}", folder, words_of(*this));
}

std::string ClockName::text() const {
  return fmt::format("{}/{}", folder, words_of(*this));
}

std::string PartialName::text() const {
  return fmt::format(".{}.partial", words_of(*this));
}

template <class Name>
std::optional<Name> parse(std::string_view text) {
  std::string_view rest = text.substr(text.rfind('/') + 1);
  if constexpr (std::is_same_v<Name, PartialName>) text = rest;
  Words<Name> words{};
  for (uint64_t& word : words) {
    if (rest.starts_with('-') || rest.starts_with('.')) rest.remove_prefix(1);
    rest = {std::from_chars(rest.begin(), rest.end(), word, 16).ptr, rest.end()};
  }
  const auto name = std::bit_cast<Name>(words);
  return name.text() == text ? std::optional(name) : std::nullopt;
}

template std::optional<LogName> parse(std::string_view text);
template std::optional<BaseName> parse(std::string_view text);
template std::optional<PartName> parse(std::string_view text);
template std::optional<LineageName> parse(std::string_view text);
template std::optional<HoldName> parse(std::string_view text);
template std::optional<OwnHeadName> parse(std::string_view text);
template std::optional<DatabaseName> parse(std::string_view text);
template std::optional<ReignName> parse(std::string_view text);
template std::optional<YieldName> parse(std::string_view text);
template std::optional<ClockName> parse(std::string_view text);
template std::optional<PartialName> parse(std::string_view text);

}  // namespace wharf::archive
