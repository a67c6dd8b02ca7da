#include "app/admin/cue_request.h"

#include <fmt/format.h>

#include <random>

#include "base/core/hash.h"

namespace tracksplit {
namespace {

using nlohmann::json;

constexpr size_t max_key_size = 256;
/// Each level takes two bytes, and printing recurses.
constexpr size_t max_data_depth = 32;

uint64_t make_cue_id(std::string_view key) {
  if (key.size() > max_key_size)
    throw std::invalid_argument(fmt::format("the idempotency key exceeds {} bytes", max_key_size));
  if (key.empty()) {
    std::random_device device;
    return std::uniform_int_distribution<uint64_t>()(device);
  }
  uint64_t id = 0;
  for (const char character : key) id = combine_keys(id, static_cast<uint8_t>(character));
  return id;
}

bool exceeds_depth(const json& value, size_t max_depth) {
  return value.is_structured() && (max_depth == 0 || std::ranges::any_of(value, [&](const json& member) {
                                     return exceeds_depth(member, max_depth - 1);
                                   }));
}

std::string encode_data(const json& data) {
  if (!data.is_object()) throw std::invalid_argument("data must be a JSON object");
  if (exceeds_depth(data, max_data_depth))
    throw std::invalid_argument(fmt::format("data is nested more than {} levels deep", max_data_depth));
  std::string text = data.dump();
  if (text.size() > max_cue_size)
    throw std::invalid_argument(fmt::format("data has {} bytes; the limit is {}", text.size(), max_cue_size));
  return text;
}

int64_t get_integer(const std::string& key, const json& value, int64_t min, int64_t max) {
  const bool is_valid = value.is_number_unsigned()
                            ? value.get<uint64_t>() <= static_cast<uint64_t>(max)
                            : value.is_number_integer() && value >= min && value <= max;
  if (!is_valid)
    throw std::invalid_argument(fmt::format("{} must be an integer from {} to {}", key, min, max));
  return value.get<int64_t>();
}

}  // namespace

SubmitCue parse_cue_request(const std::string& channel, const json& body, std::string_view header_key) {
  if (!body.is_object() || !body.contains("data"))
    throw std::invalid_argument(R"(the body must be a JSON object such as {"data": {"title": "Kettle"}})");
  if (body.contains("at_us") && body.contains("delay_ms"))
    throw std::invalid_argument("at_us and delay_ms exclude each other");
  SubmitCue request{.channel = channel};
  std::string idempotency_key(header_key);
  for (const auto& [key, value] : body.items()) {
    if (key == "data") {
      request.data = encode_data(value);
    } else if (key == "at_us") {
      const int64_t limit = max_timestamp_magnitude.count();
      request.timestamp = SourceTime(Duration(get_integer(key, value, -limit, limit)));
    } else if (key == "delay_ms") {
      request.delay = 1ms * get_integer(key, value, 0, max_cue_lead / 1ms);
    } else if (key != "idempotency_key") {
      throw std::invalid_argument(
          fmt::format("unknown key {:?}; expected data, at_us, delay_ms or idempotency_key", key));
    } else if (value.is_string() && (header_key.empty() || value == header_key)) {
      idempotency_key = value;
    } else {
      throw std::invalid_argument(
          "idempotency_key must be a string, and equal to any Idempotency-Key header");
    }
  }
  request.id = make_cue_id(idempotency_key);
  return request;
}

json describe_confirmed_cue(const SubmitCue& request, const std::string& timestamp_us) {
  return {{"id", fmt::format("{:016x}", request.id)}, {"at_us", json::parse(timestamp_us, nullptr, false)}};
}

}  // namespace tracksplit
