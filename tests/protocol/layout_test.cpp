// Released layouts never change: a field may only be added after `base_field_count`, and a log record only at
// the end. docs/internals/formats.md has the rules.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <boost/core/demangle.hpp>
#include <fstream>
#include <map>

#include "adapters/directory/directory_cache.h"
#include "adapters/storage/segment_format.h"
#include "channel/merge/merge_state.h"
#include "protocol/stored/cluster_event.h"
#include "protocol/stored/directory_entries.h"

namespace tracksplit {
namespace {

/// The fields of each struct, with '+' before an added one, by the struct's name.
using Layouts = std::map<std::string, std::string>;

/// Returns the name of `Value`, and adds the layouts of the structs in it to `layouts`.
template <class Value>
std::string describe_type(Layouts& layouts) {
  if constexpr (codec_detail::Scalar<Value>) {
    return fmt::format("{}{}", std::is_floating_point_v<Value> ? 'f' : 'i', 8 * sizeof(Value));
  } else if constexpr (codec_detail::Variant<Value>) {
    std::string layout;
    boost::mp11::mp_for_each<boost::mp11::mp_iota_c<std::variant_size_v<Value>>>([&](auto index) {
      layout += index > codec_detail::base_alternative_count<Value> ? " +" : " ";
      layout += describe_type<std::variant_alternative_t<index, Value>>(layouts);
    });
    const std::string name =
        fmt::format("variant<{}>", describe_type<std::variant_alternative_t<0, Value>>(layouts));
    return layouts.emplace(name, layout).first->first;
  } else if constexpr (codec_detail::Leaf<Value>) {
    return "bytes";
  } else if constexpr (codec_detail::Sequence<Value> || codec_detail::Optional<Value>) {
    return fmt::format("{}<{}>", codec_detail::Optional<Value> ? "optional" : "list",
                       describe_type<typename Value::value_type>(layouts));
  } else {
    std::string layout;
    boost::pfr::for_each_field(Value{}, [&]<class Field>(const Field&, size_t index) {
      layout += index + 1 > codec_detail::get_base_field_count<Value>() ? " +" : " ";
      layout += describe_type<Field>(layouts);
    });
    const std::string name = boost::core::demangle(typeid(Value).name());
    if (name.ends_with('>')) return fmt::format("({} )", layout);
    return layouts.emplace(name.substr(name.rfind(':') + 1), layout).first->first;
  }
}

template <class... Values>
Layouts describe_types() {
  Layouts layouts;
  (describe_type<Values>(layouts), ...);
  return layouts;
}

bool is_compatible(const std::string& released, const std::string& current) {
  return current == released || current.starts_with(released + " +");
}

TEST(Layout, OnlyAddedFieldsAreCompatible) {
  EXPECT_TRUE(is_compatible(" i8 +i16", " i8 +i16 +bytes"));
  EXPECT_FALSE(is_compatible(" i8", " i8 i16"));
  EXPECT_FALSE(is_compatible(" i8 +i16", " i8 +i32"));
  EXPECT_FALSE(is_compatible(" i8 i16", " i8"));
}

TEST(Layout, ReleasedLayoutsAreUnchanged) {
  Layouts layouts =
      describe_types<LogEntry, ChannelSnapshot, storage::ReplicaDescriptor, NodeEntry, ChannelEntry,
                     ClusterEvent, DirectoryCache, Error, Heartbeat, PublishRequest, PublishAccepted,
                     PublishUnit, PublishAck, PublishEnd, WatchRequest, WatchAccepted, Bundle, WatchEnded>();
  // The next release's released_layouts.txt.
  for (const auto& [name, layout] : layouts) fmt::print("{} ={}\n", name, layout);

  std::ifstream file(RELEASED_LAYOUTS_PATH);
  size_t line_count = 0;
  for (std::string line; std::getline(file, line); ++line_count) {
    const std::string name = line.substr(0, line.find(" ="));
    EXPECT_PRED2(is_compatible, line.substr(name.size() + 2), layouts[name])
        << name << " may only gain fields at its end, after a declared base_field_count";
  }
  EXPECT_GT(line_count, 0);
}

}  // namespace
}  // namespace tracksplit
