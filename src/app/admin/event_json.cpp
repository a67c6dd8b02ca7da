#include "app/admin/event_json.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/http/http_message.h"

namespace tracksplit {
namespace {

using nlohmann::json;

json describe_event(const ClusterEvent& event) {
  json object{{"id", std::to_string(event.id)},
              {"time", absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromUnixMicros(event.time / 1us),
                                        absl::UTCTimeZone())},
              {"type", event.type},
              {"count", event.count},
              {"text", event.text}};
  if (event.incarnation != ChannelId::none) object["incarnation"] = to_integer(event.incarnation);
  if (event.type.starts_with("recording."))
    object["recording"] = fmt::format("{}.{}", event.channel, to_integer(event.incarnation));
  for (const auto& [key, value] : {std::pair("channel", &event.channel),
                                   {"track", &event.track},
                                   {"node", &event.node},
                                   {"target_node", &event.target_node},
                                   {"reason", &event.reason}}) {
    if (!value->empty()) object[key] = *value;
  }
  return object;
}

}  // namespace

json describe_event_page(const EventPage& page) {
  json events = json::array();
  for (const ClusterEvent& event : page.events) events.push_back(describe_event(event));
  return {{"events", std::move(events)},
          {"next_cursor", std::to_string(page.next_cursor)},
          {"has_more", page.has_more},
          {"has_gap", page.has_gap}};
}

EventQuery parse_event_query(const std::map<std::string, std::string>& parameters) {
  EventQuery query{.cursor = 0};
  for (const auto& [name, text] : parameters) {
    const std::optional<uint64_t> number = parse_number(text);
    if (name == "cursor") {
      if (!number)
        throw std::invalid_argument(
            fmt::format("cursor={:?} is neither a next_cursor nor an event's id", text));
      query.cursor = number;
    } else if (name == "before") {
      if (!number || number == 0U)
        throw std::invalid_argument(fmt::format("before={:?} is not an event's id", text));
      query.end_id = *number;
    } else if (name == "limit" || name == "last") {
      if (!number || number == 0U || number > max_event_page_size)
        throw std::invalid_argument(
            fmt::format("{}={:?} is not a number from 1 to {}", name, text, max_event_page_size));
      query.max_count = *number;
    } else {
      throw std::invalid_argument(
          fmt::format("unknown parameter {:?}; expected cursor, limit, last or before", name));
    }
  }
  if (parameters.contains("last")) {
    if (parameters.contains("cursor") || parameters.contains("limit"))
      throw std::invalid_argument("last cannot be combined with cursor or limit");
    query.cursor.reset();
  }
  return query;
}

}  // namespace tracksplit
