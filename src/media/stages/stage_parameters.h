#pragma once

#include <chrono>
#include <nlohmann/json.hpp>
#include <string>

namespace tracksplit {

/// The parameters of a stage. Each method throws std::invalid_argument that names an invalid key.
class StageParameters {
 public:
  explicit StageParameters(nlohmann::json object) : unused_(std::move(object)) {}

  int take_integer(const std::string& key, int default_value, int min_value, int max_value);
  std::string take_text(const std::string& key, const std::string& default_value);
  /// The first of `choices` is the default.
  std::string take_choice(const std::string& key, const std::vector<std::string>& choices);
  /// Returns the JSON object at `key`.
  nlohmann::json take_object(const std::string& key, const nlohmann::json& default_value);
  /// Returns the JSON array at `key`, by default an empty one.
  nlohmann::json take_array(const std::string& key);
  /// Returns the value at `key`, of any type.
  nlohmann::json take_value(const std::string& key, const nlohmann::json& default_value);
  /// Throws if a key has not been taken, so that a misspelled one is not ignored.
  void reject_unused_keys() const;

 private:
  nlohmann::json unused_;
};

/// Returns how long a speech model may fall behind before its stage stops waiting for it.
std::chrono::milliseconds take_max_lag(StageParameters& parameters);

/// The seconds of audio by which a stage may get ahead of its model before it waits, for at most
/// `max_lag_ms`.
inline int take_max_lead_s(StageParameters& parameters, int default_value) {
  return parameters.take_integer("max_lead_s", default_value, 1, 60);
}

}  // namespace tracksplit
