#include "base/toml/toml_table.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <sstream>

#include "base/duration.h"
#include "base/error.h"
#include "base/file.h"
#include "base/text.h"

namespace heddle {
namespace {

constexpr size_t kMaxTomlFileBytes = 16 << 20;
constexpr size_t kMaxKeyPartCount = 16;

std::string format_location(const toml::source_region& source) {
  return fmt::format("{}:{}", *source.path, source.begin.line);
}

[[noreturn]] void throw_at(const toml::source_region& source, std::string_view message) {
  throw Error(ErrorCode::kInvalidInput, fmt::format("{}: {}", format_location(source), message));
}

template <typename Type>
const auto& require_type(const toml::node& node, std::string_view key, std::string_view expected) {
  if (const auto* value = node.as<Type>()) return *value;
  std::ostringstream actual;
  actual << node.type();
  throw_at(node.source(), fmt::format("{} must be {}, but has a value of type {}", quote_text(key),
                                      expected, actual.str()));
}

std::string require_string(const toml::node& node, std::string_view key,
                           std::string_view expected) {
  std::string text = require_type<std::string>(node, key, expected).get();
  if (text.find('\0') != std::string::npos) {
    throw_at(node.source(), quote_text(key) + " must not contain a NUL character");
  }
  return text;
}

// Returns the index after the string that starts at `index`.
size_t find_string_end(std::string_view text, size_t index) {
  const char quote = text[index];
  const std::string delimiter(text.substr(index).starts_with(std::string(3, quote)) ? 3 : 1, quote);
  index += delimiter.size();
  while (index < text.size() && !text.substr(index).starts_with(delimiter)) {
    index += quote == '"' && text[index] == '\\' ? 2 : 1;
  }
  // A multi-line string may end with more than three quotes.
  return std::min(delimiter.size() == 1 ? index + 1 : text.find_first_not_of(quote, index),
                  text.size());
}

// toml++ recurses once per part of a dotted key, without a limit. Counts the dots outside strings
// and comments since the last character that cannot be in a key.
void check_key_depths(std::string_view text, const std::filesystem::path& path) {
  size_t dot_count = 0;
  for (size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    if (character == '"' || character == '\'') {
      index = find_string_end(text, index) - 1;
    } else if (character == '#') {
      index = std::min(text.find('\n', index), text.size()) - 1;
    } else if (character == '\n' || character == ',' || character == '=') {
      dot_count = 0;
    } else if (character == '.' && ++dot_count == kMaxKeyPartCount) {
      throw Error(
          ErrorCode::kInvalidInput,
          fmt::format("{}:{}: a dotted key has more than {} parts; shorten it", path.string(),
                      std::ranges::count(text.substr(0, index), '\n') + 1, kMaxKeyPartCount));
    }
  }
}

}  // namespace

struct TomlTable::Node {
  std::shared_ptr<const toml::table> document;
  const toml::table& table;
};

TomlTable TomlTable::parse_file(const std::filesystem::path& path) {
  const std::string text = read_file(path, kMaxTomlFileBytes);
  check_key_depths(text, path);
  try {
    const auto document = std::make_shared<const toml::table>(toml::parse(text, path.string()));
    return TomlTable(std::make_shared<Node>(Node{document, *document}));
  } catch (const toml::parse_error& error) {
    throw_at(error.source(), fmt::format("invalid TOML: {}", error.description()));
  }
}

void TomlTable::check_keys(const std::vector<std::string_view>& known_keys) const {
  for (const auto& [key, value] : node_->table) {
    if (std::ranges::find(known_keys, key.str()) != known_keys.end()) continue;
    throw_at(key.source(), fmt::format("unknown key {}; the keys here are {}",
                                       quote_text(key.str()), fmt::join(known_keys, ", ")));
  }
}

std::optional<std::string> TomlTable::get_string(std::string_view key) const {
  const toml::node* node = node_->table.get(key);
  if (!node) return std::nullopt;
  return require_string(*node, key, "a string");
}

std::optional<uint64_t> TomlTable::get_integer(std::string_view key, uint64_t min,
                                               uint64_t max) const {
  const toml::node* node = node_->table.get(key);
  if (!node) return std::nullopt;
  const int64_t value = require_type<int64_t>(*node, key, "an integer").get();
  if (std::cmp_less(value, min) || std::cmp_greater(value, max)) {
    throw_error(
        key, fmt::format("{} must be from {} to {}, but is {}", quote_text(key), min, max, value));
  }
  return value;
}

std::optional<bool> TomlTable::get_boolean(std::string_view key) const {
  const toml::node* node = node_->table.get(key);
  if (!node) return std::nullopt;
  return require_type<bool>(*node, key, "true or false").get();
}

std::optional<int64_t> TomlTable::get_duration_ms(std::string_view key) const {
  const toml::node* node = node_->table.get(key);
  if (!node) return std::nullopt;
  const std::string text = require_string(*node, key, "a duration such as \"8h\"");
  try {
    return parse_duration_ms(text);
  } catch (const Error& error) {
    throw_error(key, quote_text(key) + ": " + error.what());
  }
}

bool TomlTable::has_key(std::string_view key) const { return node_->table.contains(key); }

std::vector<std::string> TomlTable::get_strings(std::string_view key) const {
  constexpr std::string_view kExpected = "an array of strings";
  std::vector<std::string> strings;
  if (const toml::node* node = node_->table.get(key)) {
    for (const toml::node& element : require_type<toml::array>(*node, key, kExpected)) {
      strings.push_back(require_string(element, key, kExpected));
    }
  }
  return strings;
}

std::map<std::string, std::string> TomlTable::get_string_map(std::string_view key) const {
  constexpr std::string_view kExpected = "a table of strings";
  std::map<std::string, std::string> strings;
  if (const toml::node* node = node_->table.get(key)) {
    for (const auto& [name, value] : require_type<toml::table>(*node, key, kExpected)) {
      strings.emplace(name.str(), require_string(value, key, kExpected));
    }
  }
  return strings;
}

std::vector<TomlTable> TomlTable::get_tables(std::string_view key) const {
  const std::string expected = fmt::format("an array of tables, each headed [[{}]]", key);
  std::vector<TomlTable> tables;
  if (const toml::node* node = node_->table.get(key)) {
    for (const toml::node& element : require_type<toml::array>(*node, key, expected)) {
      tables.push_back(TomlTable(std::make_shared<Node>(
          Node{node_->document, require_type<toml::table>(element, key, expected)})));
    }
  }
  return tables;
}

std::string TomlTable::get_location(std::string_view key) const {
  const toml::node* node = node_->table.get(key);
  return format_location(node ? node->source() : node_->table.source());
}

void TomlTable::throw_error(std::string_view key, const std::string& message) const {
  throw Error(ErrorCode::kInvalidInput, get_location(key) + ": " + message);
}

}  // namespace heddle
