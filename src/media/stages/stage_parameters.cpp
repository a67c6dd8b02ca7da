#include "media/stages/stage_parameters.h"

#include <fmt/format.h>

namespace tracksplit {
namespace {

[[noreturn]] void throw_invalid_value(const std::string& key, const nlohmann::json& value,
                                      const std::string& expected) {
  throw std::invalid_argument(fmt::format("parameter {}={} is not {}", key, value.dump(), expected));
}

}  // namespace

int StageParameters::take_integer(const std::string& key, int default_value, int min_value, int max_value) {
  const nlohmann::json value = take_value(key, default_value);
  if (!value.is_number_integer() || value.get<double>() < min_value || value.get<double>() > max_value) {
    throw_invalid_value(key, value, fmt::format("an integer from {} to {}", min_value, max_value));
  }
  return value;
}

std::string StageParameters::take_text(const std::string& key, const std::string& default_value) {
  const nlohmann::json value = take_value(key, default_value);
  if (!value.is_string()) throw_invalid_value(key, value, "a string");
  return value;
}

std::string StageParameters::take_choice(const std::string& key, const std::vector<std::string>& choices) {
  std::string value = take_text(key, choices.front());
  if (std::ranges::count(choices, value) == 0)
    throw_invalid_value(key, value, fmt::format("one of {}", fmt::join(choices, ", ")));
  return value;
}

nlohmann::json StageParameters::take_object(const std::string& key, const nlohmann::json& default_value) {
  nlohmann::json value = take_value(key, default_value);
  if (!value.is_object()) throw_invalid_value(key, value, "an object");
  return value;
}

nlohmann::json StageParameters::take_array(const std::string& key) {
  nlohmann::json value = take_value(key, nlohmann::json::array());
  if (!value.is_array()) throw_invalid_value(key, value, "an array");
  return value;
}

void StageParameters::reject_unused_keys() const {
  if (!unused_.empty()) throw std::invalid_argument("unknown parameter " + unused_.begin().key());
}

nlohmann::json StageParameters::take_value(const std::string& key, const nlohmann::json& default_value) {
  nlohmann::json value = unused_.value(key, default_value);
  unused_.erase(key);
  return value;
}

std::chrono::milliseconds take_max_lag(StageParameters& parameters) {
  return std::chrono::milliseconds(parameters.take_integer("max_lag_ms", 5000, 1000, 600'000));
}

}  // namespace tracksplit
