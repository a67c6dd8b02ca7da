#include "app/config/config_table.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <cmath>
#include <fstream>
#include <set>
#include <sstream>

#include "base/core/check.h"

namespace tracksplit {
namespace {

struct Document {
  std::string source_name;
  toml::table root;
  std::set<const toml::node*> read_nodes;
};

Duration get_key_unit(std::string_view key) {
  if (key.ends_with("_us")) return 1us;
  if (key.ends_with("_ms")) return 1ms;
  TRACKSPLIT_CHECK(key.ends_with("_s"));
  return 1s;
}

}  // namespace

struct ConfigTable::Impl {
  std::shared_ptr<Document> document;
  /// Null for an absent table.
  const toml::table* table = nullptr;
  std::string path;

  const toml::node* find(std::string_view key) const { return table == nullptr ? nullptr : table->get(key); }
  const toml::node* find_and_mark(std::string_view key) const {
    const toml::node* node = find(key);
    if (node != nullptr) document->read_nodes.insert(node);
    return node;
  }
  std::string get_path(std::string_view key) const {
    return fmt::format("{}{}{}", path, path.empty() || key.empty() ? "" : ".", key);
  }
  void mark_recursively(const toml::node& node) const {
    document->read_nodes.insert(&node);
    if (const toml::table* children = node.as_table()) {
      for (const auto& [key, child] : *children) mark_recursively(child);
    } else if (const toml::array* elements = node.as_array()) {
      for (const toml::node& element : *elements) mark_recursively(element);
    }
  }
};

std::string read_config_file(const std::string& path) {
  std::ifstream file(path);
  std::string text;
  for (std::string line; std::getline(file, line);) text += line + '\n';
  if (!file.eof()) throw ConfigError(fmt::format("{}: cannot read the file: {}", path, std::strerror(errno)));
  return text;
}

ConfigTable ConfigTable::parse_file(const std::string& path) {
  return parse_text(read_config_file(path), path);
}

ConfigTable ConfigTable::parse_text(std::string_view text, const std::string& source_name) {
  auto document = std::make_shared<Document>();
  document->source_name = source_name;
  try {
    document->root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    throw ConfigError(fmt::format("{}:{}: {}", source_name, error.source().begin.line, error.description()));
  }
  return ConfigTable(std::make_shared<Impl>(Impl{document, &document->root, ""}));
}

bool ConfigTable::read(std::string_view key, bool& value) const {
  const toml::node* node = impl_->find_and_mark(key);
  if (node == nullptr) return false;
  if (!node->is_boolean()) reject_key(key, "expected true or false");
  value = node->as_boolean()->get();
  return true;
}

bool ConfigTable::read(std::string_view key, std::string& value) const {
  const toml::node* node = impl_->find_and_mark(key);
  if (node == nullptr) return false;
  if (!node->is_string()) reject_key(key, "expected a string");
  value = node->as_string()->get();
  return true;
}

bool ConfigTable::read(std::string_view key, std::vector<std::string>& value) const {
  const toml::node* node = impl_->find_and_mark(key);
  if (node == nullptr) return false;
  if (!node->is_array()) reject_key(key, "expected an array of strings");
  value.clear();
  for (const toml::node& element : *node->as_array()) {
    if (!element.is_string()) reject_key(key, "expected an array of strings");
    value.push_back(element.as_string()->get());
  }
  return true;
}

bool ConfigTable::read(std::string_view key, double& value, double min, double max) const {
  const toml::node* node = impl_->find_and_mark(key);
  if (node == nullptr) return false;
  const std::optional<double> number = node->value<double>();
  if (!number || !(*number >= min && *number <= max)) {
    reject_key(key, fmt::format("expected a number from {} to {}", min, max));
  }
  value = *number;
  return true;
}

bool ConfigTable::read(std::string_view key, std::vector<double>& value, double min, double max) const {
  const toml::node* node = impl_->find_and_mark(key);
  if (node == nullptr) return false;
  const std::string problem = fmt::format("expected an array of numbers from {} to {}", min, max);
  if (!node->is_array()) reject_key(key, problem);
  value.clear();
  for (const toml::node& element : *node->as_array()) {
    const std::optional<double> number = element.value<double>();
    if (!number || !(*number >= min && *number <= max)) reject_key(key, problem);
    value.push_back(*number);
  }
  return true;
}

bool ConfigTable::read(std::string_view key, Duration& value, Duration min, Duration max) const {
  const std::chrono::duration<double, std::micro> unit = get_key_unit(key);
  double unit_count = 0;
  if (!read(key, unit_count, min / unit, max / unit)) return false;
  value = std::chrono::round<Duration>(unit * unit_count);
  return true;
}

std::optional<int64_t> ConfigTable::read_integer(std::string_view key, int64_t min, int64_t max) const {
  const toml::node* node = impl_->find_and_mark(key);
  if (node == nullptr) return std::nullopt;
  const std::optional<int64_t> integer = node->value_exact<int64_t>();
  if (!integer || *integer < min || *integer > max) {
    reject_key(key, fmt::format("expected an integer from {} to {}", min, max));
  }
  return integer;
}

bool ConfigTable::read_json(std::string_view key, std::string& value) const {
  const toml::table* table = get_table(key).impl_->table;
  if (table == nullptr) return false;
  impl_->mark_recursively(*table);
  std::ostringstream text;
  text << toml::json_formatter(*table);
  value = text.str();
  return true;
}

ConfigTable ConfigTable::get_table(std::string_view key) const {
  const toml::node* node = impl_->find_and_mark(key);
  if (node != nullptr && !node->is_table()) reject_key(key, "expected a table");
  return ConfigTable(std::make_shared<Impl>(
      Impl{impl_->document, node == nullptr ? nullptr : node->as_table(), impl_->get_path(key)}));
}

std::vector<ConfigTable> ConfigTable::get_tables(std::string_view key) const {
  std::vector<ConfigTable> tables;
  const toml::node* node = impl_->find_and_mark(key);
  if (node == nullptr) return tables;
  if (!node->is_array_of_tables()) reject_key(key, "expected an array of tables");
  for (const toml::node& element : *node->as_array()) {
    const std::string path = fmt::format("{}[{}]", impl_->get_path(key), tables.size());
    tables.push_back(ConfigTable(std::make_shared<Impl>(Impl{impl_->document, element.as_table(), path})));
  }
  return tables;
}

std::vector<std::string> ConfigTable::get_keys() const {
  std::vector<std::string> keys;
  if (impl_->table == nullptr) return keys;
  for (const auto& [key, node] : *impl_->table) keys.emplace_back(key.str());
  return keys;
}

void ConfigTable::reject_key(std::string_view key, std::string_view problem) const {
  const toml::node* node = impl_->find(key);
  if (node == nullptr) node = impl_->table;
  throw ConfigError(fmt::format("{}:{}: {}: {}", impl_->document->source_name,
                                node == nullptr ? 1 : node->source().begin.line, impl_->get_path(key),
                                problem));
}

void ConfigTable::reject_unknown_keys() const {
  for (const std::string& key : get_keys()) {
    const toml::node* node = impl_->find(key);
    if (!impl_->document->read_nodes.contains(node)) reject_key(key, "unknown key");
    if (node->is_table()) get_table(key).reject_unknown_keys();
    if (!node->is_array_of_tables()) continue;
    for (const ConfigTable& element : get_tables(key)) element.reject_unknown_keys();
  }
}

}  // namespace tracksplit
