#include "roles/edge/switch_advisor.h"

namespace tracksplit {

void SwitchAdvisor::send_advice(const std::string& channel_name, const NodeEntry* target) {
  const ViewerProtocol protocol = writer_.get_protocol();
  std::string address;
  if (const NodeEntry* edge = target != nullptr ? target : context_.admission.find_substitute(channel_name))
    address = get_viewer_address(*edge, protocol);
  if (target != nullptr && address.empty()) return;
  if (address.empty()) {
    // The other entry edge may be cut off too.
    const bool is_repeated = backoff_ && backoff_->delay > 4 * context_.options.links.silence_timeout;
    ViewerAdmission& admission = context_.admission;
    address = (is_repeated ? admission.make_redirect(protocol, {})
                           : admission.make_failover_redirect(protocol, {}, channel_name))
                  .redirect;
  }
  writer_.send_message(SwitchServer{address});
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
