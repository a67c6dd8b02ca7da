#pragma once

#include <concepts>
#include <limits>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/core/time.h"

namespace tracksplit {

/// Its text has the form "file:line: key: problem".
class ConfigError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Throws ConfigError. `path` may be a pipe, so each file must be read only once.
std::string read_config_file(const std::string& path);

/// A view of one table of a TOML document that remembers which keys were read. Each `read` leaves `value`
/// unchanged and returns false if `key` is absent, and throws ConfigError for a wrong type or range.
class ConfigTable {
 public:
  static ConfigTable parse_file(const std::string& path);
  static ConfigTable parse_text(std::string_view text, const std::string& source_name);

  bool read(std::string_view key, bool& value) const;
  bool read(std::string_view key, std::string& value) const;
  bool read(std::string_view key, std::vector<std::string>& value) const;
  bool read(std::string_view key, double& value, double min, double max) const;
  bool read(std::string_view key, std::vector<double>& value, double min, double max) const;
  /// The unit is the suffix of `key`: _us, _ms or _s. Fractions are allowed.
  bool read(std::string_view key, Duration& value, Duration min = 0us, Duration max = 24h) const;
  template <std::integral Integer>
  bool read(std::string_view key, Integer& value, int64_t min = 0,
            int64_t max = std::numeric_limits<std::make_signed_t<Integer>>::max()) const {
    const std::optional<int64_t> integer = read_integer(key, min, max);
    if (integer) value = static_cast<Integer>(*integer);
    return integer.has_value();
  }
  /// Reads a table of any content as the text of a JSON object.
  bool read_json(std::string_view key, std::string& value) const;

  /// Returns an empty table if `key` is absent.
  ConfigTable get_table(std::string_view key) const;
  /// Returns the elements of an array of tables.
  std::vector<ConfigTable> get_tables(std::string_view key) const;
  std::vector<std::string> get_keys() const;

  /// Throws ConfigError with the position of `key`, or of this table if `key` is empty or absent.
  [[noreturn]] void reject_key(std::string_view key, std::string_view problem) const;
  /// Throws ConfigError for the first key in or below this table that was never read.
  void reject_unknown_keys() const;

 private:
  struct Impl;
  explicit ConfigTable(std::shared_ptr<const Impl> impl) : impl_(std::move(impl)) {}
  std::optional<int64_t> read_integer(std::string_view key, int64_t min, int64_t max) const;

  std::shared_ptr<const Impl> impl_;
};

}  // namespace tracksplit
