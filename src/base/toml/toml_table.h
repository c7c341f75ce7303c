// Typed access to a TOML file. Every failure throws kInvalidInput with the file and the line.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

namespace heddle {

class TomlTable {
 public:
  static TomlTable parse_file(const std::filesystem::path& path);

  // Throws if the table has a key outside `known_keys`.
  void check_keys(const std::vector<std::string_view>& known_keys) const;

  bool has_key(std::string_view key) const;

  // For an absent key, each returns nothing or an empty container.
  std::optional<std::string> get_string(std::string_view key) const;
  std::optional<uint64_t> get_integer(std::string_view key, uint64_t min, uint64_t max) const;
  std::optional<bool> get_boolean(std::string_view key) const;
  std::optional<int64_t> get_duration_ms(std::string_view key) const;
  std::vector<std::string> get_strings(std::string_view key) const;
  std::map<std::string, std::string> get_string_map(std::string_view key) const;
  std::vector<TomlTable> get_tables(std::string_view key) const;

  // Returns "FILE:LINE" of `key`, or of the table if it has no such key.
  std::string get_location(std::string_view key) const;
  [[noreturn]] void throw_error(std::string_view key, const std::string& message) const;

 private:
  struct Node;
  explicit TomlTable(std::shared_ptr<const Node> node) : node_(std::move(node)) {}

  std::shared_ptr<const Node> node_;
};

}  // namespace heddle
