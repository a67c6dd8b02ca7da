#pragma once

#include <memory>

#include "adapters/etcd/metadata_store.h"
#include "base/net/runtime.h"
#include "base/net/tls.h"

namespace tracksplit {

/// The MetadataStore in etcd, under the key prefix "tracksplit/". Requests run in order on a thread of its
/// own.
class EtcdStore final : public MetadataStore {
 public:
  /// `address` is the "host:port" of one member's client port. `runtime` must outlive the store.
  EtcdStore(Runtime& runtime, const std::string& address, const std::optional<TlsFiles>& tls);
  ~EtcdStore() override;

  void read_leader(LeaderHandler on_done) override;
  void read_contents(ContentsHandler on_done) override;
  void commit(StoreTransaction transaction, LeaderHandler on_done) override;

 private:
  class Worker;
  std::unique_ptr<Worker> worker_;
};

}  // namespace tracksplit
