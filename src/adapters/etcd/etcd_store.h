#pragma once

#include "adapters/etcd/etcd_client.h"
#include "adapters/etcd/metadata_store.h"
#include "base/net/runtime.h"

namespace tracksplit {

class EtcdMirror;

struct EtcdStoreOptions {
  /// Members of one cluster. After a failed request, the store uses the next.
  std::vector<EtcdEndpoint> endpoints;
  /// EtcdMember::is_serving, called on the runtime's thread. Null for an etcd that the operator runs.
  std::function<bool()> is_member_serving;
  /// Identifies the cluster in an etcd that the operator runs.
  std::vector<std::string> coordinator_addresses;
};

/// The MetadataStore in etcd. Requests run in order on a thread of its own. While the caller is late with its
/// next transaction, that thread renews the leader record, so that a busy event loop does not cost the
/// leadership. From the first read_leader on, an EtcdMirror has the contents ready.
class EtcdStore final : public MetadataStore {
 public:
  /// `runtime` must outlive the store.
  EtcdStore(Runtime& runtime, EtcdStoreOptions options);
  ~EtcdStore() override;

  void read_leader(LeaderHandler on_done) override;
  void read_contents(ContentsHandler on_done) override;
  void commit(StoreTransaction transaction, LeaderHandler on_done) override;

 private:
  class Worker;
  std::function<bool()> is_member_serving_;
  std::unique_ptr<EtcdMirror> mirror_;
  std::unique_ptr<Worker> worker_;
  /// Without the mirror, a large directory takes seconds to read, during which `worker_` must renew the
  /// leader record.
  std::unique_ptr<Worker> contents_worker_;
};

}  // namespace tracksplit
