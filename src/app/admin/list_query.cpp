#include "app/admin/list_query.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/http/http_message.h"

namespace tracksplit {

ListQuery parse_list_query(const QueryParameters& parameters, std::vector<std::string_view> other_names) {
  other_names.insert(other_names.begin(), {"cursor", "limit", "prefix", "state"});
  ListQuery query;
  const std::map<std::string_view, std::string*> fields{
      {"cursor", &query.cursor},     {"prefix", &query.prefix},       {"state", &query.state},
      {"pipeline", &query.pipeline}, {"condition", &query.condition}, {"role", &query.role},
      {"zone", &query.zone}};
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

}  // namespace tracksplit
