#include "words.h"

#include <fmt/format.h>

#include <algorithm>

#include "formats/dump.h"

namespace wharf::cli {
namespace {

constexpr char guard = '\0';  // which no argument can hold

bool needs_guard(const std::string& word) {
  return word.ends_with(']') || word.ends_with('=') || word == "++";
}

std::string unguarded(std::string word) {
  std::erase(word, guard);
  return word;
}

const CLI::Option* option_named(const CLI::App& command, const std::string& word) {
  return word.starts_with('-') ? command.get_option_no_throw(word) : nullptr;
}

// `--from $unset --to=b` would take "--to=b" for the bound, and have no end.
void check_no_value_is_missing(const CLI::App& command, const std::vector<std::string>& words) {
  for (size_t index = 0; index + 1 < words.size() && words[index] != "--"; ++index) {
    const CLI::Option* option = option_named(command, words[index]);
    if (option == nullptr || option->get_items_expected_min() == 0) continue;
    const std::string& value = words[++index];
    if (value == "--" || option_named(command, value.substr(0, value.find('='))) != nullptr) {
      reject(fmt::format("{0} has no value, since {1} follows it; if that is the value, write {0}={1}",
                         option->get_name(), value));
    }
  }
}

// `depth` counts the words that name `group`.
void prepare_commands(CLI::App& group, const std::vector<std::string>& words, size_t depth) {
  for (CLI::App* command : group.get_subcommands({})) {
    const bool is_named = depth < words.size() && command->get_name() == words[depth];
    if (is_named) check_no_value_is_missing(*command, words);
    for (CLI::Option* option : command->get_options()) option->transform(unguarded);
    if (is_named) prepare_commands(*command, words, depth + 1);
  }
}

}  // namespace

CLI::Option* add_word(CLI::App& command, const std::string& name, std::optional<std::string>& word,
                      const std::string& description) {
  return command.add_option(name, description)->type_name("TEXT")->each([&word](const std::string& given) {
    word = given;
  });
}

CLI::Option* add_words(CLI::App& command, const std::string& name, std::vector<std::string>& words,
                       const std::string& description) {
  return command.add_option(name, description)
      ->type_name("TEXT")
      ->expected(1, -1)
      ->allow_extra_args()
      ->each([&words](const std::string& given) { words.push_back(given); });
}

void parse_literally(CLI::App& app, std::vector<std::string> words) {
  prepare_commands(app, words, 0);
  for (std::string& word : words) {
    if (needs_guard(word)) word += guard;
  }
  std::ranges::reverse(words);
  app.parse(std::move(words));
}

}  // namespace wharf::cli
