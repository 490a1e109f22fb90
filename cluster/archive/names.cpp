#include "archive/names.h"

#include <fmt/format.h>

#include <charconv>

namespace wharf::archive {
namespace {

template <class Name>
std::string joined_by_version(const Name& name) {
  const auto words = std::bit_cast<NameWords<Name>>(name);
  return join_words(std::span(words).first(name.odometer != 0 ? words.size()
                                                              : offsetof(Name, odometer) / sizeof(uint64_t)));
}

}  // namespace

// The first is padded, so that names sort by it.
std::string join_words(std::span<const uint64_t> words) {
  return fmt::format("{:016x}-{:x}", words.front(), fmt::join(words.subspan(1), "-"));
}

void split_words(std::string_view text, std::span<uint64_t> words) {
  std::string_view rest = text.substr(text.rfind('/') + 1);
  for (uint64_t& word : words) {
    if (rest.starts_with('-') || rest.starts_with('.')) rest.remove_prefix(1);
    rest = {std::from_chars(rest.begin(), rest.end(), word, 16).ptr, rest.end()};
  }
}

std::string spelled(const LogName& name) {
  return fmt::format("{}/{:013x}/{}", LogName::folder, name.serial >> 12, joined_by_version(name));
}

std::string spelled(const BaseName& name) {
  return fmt::format("{}/{}", BaseName::folder, joined_by_version(name));
}

std::string spelled(const PartName& name) {
  return fmt::format("{}/{:016x}/{}", PartName::folder, name.base, joined(name));
}

std::string spelled(const PartialName& name) {
  return fmt::format(".{}.partial", joined(name));
}

}  // namespace wharf::archive
