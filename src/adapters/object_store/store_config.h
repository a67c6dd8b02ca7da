#pragma once

#include <map>
#include <string>
#include <variant>

namespace tracksplit {

struct DirectoryStoreConfig {
  /// It must exist, and have the same content on every edge and coordinator.
  std::string path;
};

struct S3StoreConfig {
  /// Without a final slash.
  std::string bucket_url;
  /// Empty, or a path with a final slash that precedes all keys.
  std::string prefix;
  std::string region = "us-east-1";
  /// "ACCESS_KEY_ID:SECRET_ACCESS_KEY", and optionally a session token in a second line.
  std::string credentials_file;
  /// Empty selects the system's certificate authorities.
  std::string ca_file;
};

/// By the name that a show gives as its destination.
using StoreConfigs = std::map<std::string, std::variant<DirectoryStoreConfig, S3StoreConfig>>;

}  // namespace tracksplit
