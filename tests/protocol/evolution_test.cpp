// Each type exists in an older and a newer release, which must read each other's data.

#include <gtest/gtest.h>

#include "base/wire/codec.h"

namespace tracksplit {
namespace {

namespace older {
struct Item {
  uint16_t id = 0;
  bool operator==(const Item&) const = default;
};
struct Message {
  std::vector<Item> items;
  std::optional<Item> selected;
  std::string name;
  bool operator==(const Message&) const = default;
};
using Records = std::vector<std::variant<uint8_t, Item, UnknownAlternative>>;
}  // namespace older

namespace newer {
struct Item {
  static constexpr size_t base_field_count = 1;
  uint16_t id = 0;
  uint32_t weight = 7;
  std::string label;
  bool operator==(const Item&) const = default;
};
struct Message {
  static constexpr size_t base_field_count = 3;
  std::vector<Item> items;
  std::optional<Item> selected;
  std::string name;
  std::optional<Item> spare;
  bool operator==(const Message&) const = default;
};
using Records = std::vector<std::variant<uint8_t, Item, UnknownAlternative, Message>>;
}  // namespace newer

older::Message make_older_message() { return {{{1}, {2}}, older::Item{3}, "name"}; }
newer::Message make_upgraded_message() { return {{{1}, {2}}, newer::Item{3}, "name"}; }
newer::Message make_newer_message() {
  return {{{1}, {2, 0, "second"}}, newer::Item{3, 9}, "name", newer::Item{4, 7, "spare"}};
}

TEST(Evolution, OlderDataGetsTheDefaults) {
  EXPECT_EQ(decode<newer::Message>(encode_to_bytes(make_older_message())), make_upgraded_message());
}

TEST(Evolution, DefaultsAddNoByte) {
  EXPECT_EQ(encode_to_bytes(make_upgraded_message()), encode_to_bytes(make_older_message()));
}

TEST(Evolution, AddedFieldsRoundTripAtEveryDepth) {
  const Bytes encoded = encode_to_bytes(make_newer_message());
  EXPECT_EQ(encoded.size(), get_encoded_size(make_newer_message()));
  EXPECT_EQ(decode<newer::Message>(encoded), make_newer_message());
}

TEST(Evolution, OlderProgramSkipsAddedFields) {
  EXPECT_EQ(decode<older::Message>(encode_to_bytes(make_newer_message())), make_older_message());
}

TEST(Evolution, TruncatedExtensionIsRefused) {
  const Bytes encoded = encode_to_bytes(make_newer_message());
  const Bytes truncated = encoded.slice(0, encoded.size() - 1);
  EXPECT_THROW(decode<older::Message>(truncated), ProtocolError);
  EXPECT_THROW(decode<newer::Message>(truncated), ProtocolError);
}

TEST(Evolution, OlderProgramPassesAnUnknownAlternativeOnUnchanged) {
  const newer::Records written{newer::Item{5, 6}, make_newer_message(), uint8_t{8}};
  const Bytes encoded = encode_to_bytes(written);
  EXPECT_EQ(std::get<newer::Item>(decode<newer::Records>(encoded).at(0)).weight, 6);

  const auto read = decode<older::Records>(encoded);
  EXPECT_EQ(std::get<older::Item>(read.at(0)).id, 5);
  EXPECT_EQ(std::get<UnknownAlternative>(read.at(1)).tag, 3);
  EXPECT_EQ(std::get<uint8_t>(read.at(2)), 8);
  EXPECT_EQ(std::get<newer::Message>(decode<newer::Records>(encode_to_bytes(read)).at(1)),
            make_newer_message());
}

}  // namespace
}  // namespace tracksplit
