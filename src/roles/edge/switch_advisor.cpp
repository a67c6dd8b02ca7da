#include "roles/edge/switch_advisor.h"

namespace tracksplit {

void SwitchAdvisor::send_advice(const std::string& channel_name) {
  const ViewerProtocol protocol = writer_.get_protocol();
  std::string address;
  if (const NodeEntry* edge = context_.topology.find_substitute(channel_name))
    address = get_viewer_address(*edge, protocol);
  writer_.send_message(
      SwitchServer{address.empty() ? context_.admission.make_redirect(protocol, {}).redirect : address});
  ++context_.counters.switch_advice_count;
}

// SwitchServer is repeated because another edge may reach the mergers again before this one does. The
// exponential backoff bounds the number of hedges while no edge reaches them.
void SwitchAdvisor::repeat_advice(const std::string& channel_name) {
  const Instant now = context_.runtime.now();
  if (!backoff_) backoff_ = {now, context_.options.links.silence_timeout};
  if (now < backoff_->next_time) return;
  backoff_ = {now + 2 * backoff_->delay, 2 * backoff_->delay};
  send_advice(channel_name);
}

}  // namespace tracksplit
