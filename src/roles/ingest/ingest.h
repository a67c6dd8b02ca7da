#pragma once

#include <memory>

#include "adapters/directory/directory.h"
#include "adapters/directory/service.h"
#include "roles/ingest/ingest_options.h"

namespace tracksplit {

/// Validates the units of publishers and forwards them to their channels' leaders, across leader changes.
/// It holds nothing that a publisher cannot resend.
class Ingest final : public Service {
 public:
  Ingest(Runtime& runtime, Directory& directory, IngestOptions options);
  ~Ingest() override;

  /// Sends every publisher to another ingest.
  void start_drain(std::function<void()> on_drained) override;
  StatusDocument get_status() const override;

  /// The advertised "host:port" for publishers.
  const std::string& get_client_address() const;
  /// Reports an encoder that the gateway has refused.
  void record_refusal(const std::string& channel, RefusalCause cause);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tracksplit
