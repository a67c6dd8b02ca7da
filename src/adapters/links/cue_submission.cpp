#include "adapters/links/cue_submission.h"

#include <fmt/format.h>

namespace tracksplit {

CueSubmission::CueSubmission(Runtime& runtime, SubmitCue request, Locator locate_publisher,
                             ReplyHandler on_reply)
    : runtime_(runtime),
      request_(std::move(request)),
      locate_publisher_(std::move(locate_publisher)),
      on_reply_(std::move(on_reply)),
      deadline_(runtime.now() + timeout),
      timer_(runtime.create_timer([this] { handle_timer(); })) {
  timer_->start_at(runtime.now());
}

void CueSubmission::handle_timer() {
  links_.reset();
  if (reply_.outcome != AdminOutcome::unavailable || runtime_.now() >= deadline_) {
    AdminReply reply = reply_;
    if (reply.outcome == AdminOutcome::unavailable) {
      reply.message = fmt::format("the cue was not confirmed within {} s, but may be logged: {}",
                                  timeout / 1s, reply.message);
    }
    return std::exchange(on_reply_, nullptr)(reply);
  }
  timer_->start_at(std::min(runtime_.now() + default_timing.get_operation_timeout(), deadline_));
  locate_publisher_(lifetime_.guard_callback([this, attempt = ++attempt_count_](const AdminReply& reply) {
    if (attempt != attempt_count_ || !on_reply_) return;
    reply.outcome == AdminOutcome::ok ? send_request(reply.message) : end_attempt(reply);
  }));
}

void CueSubmission::send_request(const std::string& address) {
  reply_ = {AdminOutcome::unavailable, "the ingest or the mergers did not answer"};
  is_sent_ = false;
  links_ = std::make_unique<LinkPool>(
      runtime_, Hello{NodeId{runtime_.generate_random() | uint64_t{1} << 63U}, Role::coordinator},
      LinkPool::Handlers{.on_frame =
                             [this](Link& link, const Frame& frame) {
                               if (frame.type != AdminReply::type) return;
                               end_attempt(decode<AdminReply>(frame.body));
                               links_->close_link(link.get_id());
                             },
                         .on_up =
                             [this](Link& link) {
                               if (!std::exchange(is_sent_, true)) link.send(request_);
                             },
                         .on_down = [this](Link&, LinkLoss) { end_attempt(reply_); }});
  links_->dial_peer(NodeId::none, address);
}

void CueSubmission::end_attempt(AdminReply reply) {
  reply_ = std::move(reply);
  timer_->start_at(runtime_.now() +
                   (reply_.outcome == AdminOutcome::unavailable ? default_timing.get_retry_delay() : 0us));
}

}  // namespace tracksplit
