#include "app/admin/list_query.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/http/http_message.h"

namespace tracksplit {

using nlohmann::json;

ListQuery parse_list_query(const QueryParameters& parameters, std::vector<std::string_view> other_names) {
  other_names.insert(other_names.begin(), {"cursor", "limit", "prefix", "state"});
  ListQuery query;
  const std::map<std::string_view, std::string*> fields{{"cursor", &query.cursor},
                                                        {"prefix", &query.prefix},
                                                        {"state", &query.state},
                                                        {"pipeline", &query.pipeline},
                                                        {"condition", &query.condition}};
  for (const auto& [name, text] : parameters) {
    if (std::ranges::count(other_names, name) == 0) {
      throw std::invalid_argument(
          fmt::format("unknown parameter {:?}; expected one of {}", name, fmt::join(other_names, ", ")));
    }
    if (const auto field = fields.find(name); field != fields.end()) *field->second = text;
    if (name != "limit") continue;
    const std::optional<uint64_t> count = parse_number(text);
    if (!count || count == 0U || count > max_list_page_size)
      throw std::invalid_argument(
          fmt::format("limit={:?} is not a number from 1 to {}", text, max_list_page_size));
    query.max_count = *count;
  }
  return query;
}

json select_nodes(json nodes, const ListQuery& query, const QueryParameters& parameters) {
  // A lost merger can share its name with its replacement.
  std::map<std::string, json> selected;
  for (json& node : nodes) {
    const auto matches_field = [&](const char* key) {
      return !parameters.contains(key) || node[key] == parameters.at(key);
    };
    const std::string cursor =
        fmt::format("{},{}", node["name"].get<std::string>(), node["node_id"].get<std::string>());
    if (cursor > query.cursor && cursor.starts_with(query.prefix) &&
        std::ranges::all_of(std::array{"state", "role", "zone"}, matches_field))
      selected[cursor] = std::move(node);
  }
  json page{{"nodes", json::array()}, {"next_cursor", query.cursor}};
  for (auto& [cursor, node] : selected) {
    if (parameters.contains("limit") && page["nodes"].size() == query.max_count) break;
    page["nodes"].push_back(std::move(node));
    page["next_cursor"] = cursor;
  }
  page["has_more"] = page["nodes"].size() < selected.size();
  return page;
}

}  // namespace tracksplit
