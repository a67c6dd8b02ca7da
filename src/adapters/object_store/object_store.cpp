#include "adapters/object_store/object_store.h"

#include <fmt/format.h>

namespace tracksplit {

ObjectStores::ObjectStores(const StoreConfigs& configs) {
  for (const auto& [name, config] : configs)
    stores_[name] = std::visit([](const auto& options) { return make_object_store(options); }, config);
}

const ObjectStore& ObjectStores::get_store(const std::string& name) const {
  const auto store = stores_.find(name);
  if (store == stores_.end())
    throw std::runtime_error(fmt::format("the node's configuration has no store {:?}", name));
  return *store->second;
}

}  // namespace tracksplit
