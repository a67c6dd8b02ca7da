#pragma once

#include <memory>
#include <optional>

#include "adapters/object_store/store_config.h"
#include "base/core/bytes.h"

namespace tracksplit {

/// Objects that never change once they exist, so a writer that has been replaced can destroy nothing. A key
/// is a relative path. All methods block, are thread-safe, and throw std::runtime_error, whose text has no
/// credential.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  /// Returns nothing if the object does not exist.
  virtual std::optional<Bytes> read_object(const std::string& key) const = 0;
  /// Atomic and durable. Returns false, and changes nothing, if the object exists.
  virtual bool create_object(const std::string& key, const Bytes& content) const = 0;
  /// Removes every object below `directory`.
  virtual void remove_directory(const std::string& directory) const = 0;
};

std::unique_ptr<ObjectStore> make_object_store(const DirectoryStoreConfig& config);
std::unique_ptr<ObjectStore> make_object_store(const S3StoreConfig& config);

/// The configured stores.
class ObjectStores {
 public:
  explicit ObjectStores(const StoreConfigs& configs);

  /// Throws std::runtime_error if the configuration lacks `name`.
  const ObjectStore& get_store(const std::string& name) const;

 private:
  std::map<std::string, std::unique_ptr<ObjectStore>> stores_;
};

}  // namespace tracksplit
