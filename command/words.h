// Gets each word of a command line through the parser as it is.
//
// CLI11 gives some words a meaning, which varies with its version: "[a,b]" is a list, "++" ends a command, an
// empty word is no value, and "--from=" takes the next word. But each may be a key or a file's name.
#pragma once

#include <CLI/CLI.hpp>
#include <optional>

namespace wharf::cli {

// These take one word, or one or more. An empty word is a value like any other.
CLI::Option* add_word(CLI::App& command, const std::string& name, std::optional<std::string>& word,
                      const std::string& description);
CLI::Option* add_words(CLI::App& command, const std::string& name, std::vector<std::string>& words,
                       const std::string& description);

// Parses the words after the program's name, and runs their command.
void parse_literally(CLI::App& app, std::vector<std::string> words);

}  // namespace wharf::cli
