#include "adapters/stage/external_stage.h"

#include <fmt/format.h>

#include <deque>
#include <nlohmann/json.hpp>

#include "adapters/stage/external_protocol.h"
#include "adapters/stage/media_stage_configs.h"
#include "adapters/stage/stage_server.h"
#include "base/core/checksum.h"
#include "base/net/poller.h"

namespace tracksplit {
namespace {

/// A process closes its descriptors shortly before its exit status becomes readable.
constexpr Duration exit_status_delay = 10ms;

/// The bundled audio stages replay fast enough to need no output delay for it.
bool has_replay_count(const TrackConfig& track) {
  return track.stage.has_sentences() || (track.source == Source::audio && is_bundled_program(track.stage));
}

class ExternalStage final : public Stage {
 public:
  ExternalStage(const StageEnvironment& environment, const OfferLease& offer, Listener& listener)
      : runtime_(environment.runtime),
        poller_(environment.launcher->get_poller()),
        listener_(listener),
        kind_(offer.track.stage.kind),
        progress_timeout_(std::clamp<Duration>(offer.track.stage.max_latency, 0us, 24h) +
                          external_stage_grace),
        lane_(offer.track.get_lane()),
        is_audio_(offer.track.source == Source::audio),
        has_annotations_(offer.track.analyser),
        max_answer_size_(offer.track.lane ? max_annotation_size : max_payload_size),
        allowed_flags_(unit_flags::stage_result |
                       (offer.track.stage.has_sentences() ? unit_flags::continued : 0) |
                       (has_replay_count(offer.track) ? external_replay_count_mask : 0) |
                       (offer.has_bursty_input ? external_pause_flag : 0)),
        is_keyframe_required_(offer.track.source == Source::video && !offer.track.lane),
        write_timer_(runtime_.create_timer([this] { write_input(); })),
        progress_timer_(runtime_.create_timer([this] { check_progress(); })),
        exit_timer_(runtime_.create_timer(
            [this] { fail_stage(program_ ? program_->describe_exit() : "closed the session"); })) {
    const std::string start_line = format_start_line(offer);
    input_.append(start_line.data(), start_line.size());
    if (const auto found = environment.servers.find(kind_); found != environment.servers.end()) {
      server_ = found->second.get();
      session_ = server_->open_session();
    } else {
      program_ = environment.launcher->start_program(kind_);
    }
    poller_.add(get_socket(), EPOLLIN | EPOLLOUT, [this](uint32_t events) { handle_events(events); });
  }
  ~ExternalStage() override { stop_polling(); }

  void submit_annotated(Position position, Unit unit, const Bytes& annotation) override {
    if (pending_units_.empty()) last_progress_time_ = runtime_.get_observed_time();
    if (!progress_timer_->is_running()) progress_timer_->start_at(runtime_.now() + progress_timeout_);
    pending_units_.push_back(
        {.position = position, .is_decode_only = unit.has_flag(unit_flags::decode_only)});
    uint32_t flags = unit.flags & (unit_flags::keyframe | unit_flags::decode_only);
    if (!lane_.contains(position)) flags |= unit_flags::decode_only;
    if (has_annotations_) flags |= unit.flags & (unit_flags::fallback | unit_flags::withheld);
    // Each session numbers its units anew.
    if (is_audio_ && unit.sequence < std::exchange(last_sequence_, unit.sequence))
      flags |= external_restart_flag;
    encode(input_, ExternalInputHeader{.payload_size = static_cast<uint32_t>(unit.payload.size()),
                                       .flags = flags,
                                       .timestamp_us = unit.timestamp.time_since_epoch().count(),
                                       .presentation_offset_us = unit.presentation_offset_us,
                                       .duration_us = unit.duration_us});
    input_.append(unit.payload);
    if (has_annotations_) {
      encode(input_, static_cast<uint32_t>(annotation.size()));
      input_.append(annotation);
    }
    write_timer_->start_at(runtime_.now());
  }

  void flush() override {
    is_flushed_ = true;
    write_timer_->start_at(runtime_.now());
  }

  void announce_pause() override {
    if (!accepts_pauses_ || is_flushed_) return;
    encode(input_, ExternalInputHeader{.flags = external_pause_flag});
    write_timer_->start_at(runtime_.now());
  }

  /// Only a server declares it. Any other program may load its model as late as for its first live unit.
  bool is_ready() const override {
    return has_result_ || (server_ != nullptr && server_->get_state() == StageServer::State::ready);
  }

 private:
  struct PendingUnit {
    Position position{};
    bool is_decode_only = false;
  };

  int get_socket() const { return program_ ? program_->get_socket() : session_.get(); }

  void handle_events(uint32_t events) {
    if ((events & EPOLLOUT) != 0) write_input();
    if ((events & ~EPOLLOUT) != 0) read_answer();
  }

  void write_input() {
    if (!is_polling_) return;
    // A program that has exited is reported by the read side, after its last answers and its error message.
    if (send_queue(get_socket(), input_) != 0) input_.consume(input_.size());
    if (is_flushed_ && input_.empty()) shutdown(get_socket(), SHUT_WR);
    poller_.set_events(get_socket(), input_.empty() ? EPOLLIN : EPOLLIN | EPOLLOUT);
  }

  /// Reads at most one answer, because the listener may destroy this stage.
  void read_answer() {
    if (!has_header_) {
      if (!read_fully({reinterpret_cast<uint8_t*>(&header_), sizeof header_})) return;
      if (header_.payload_size > max_answer_size_) {
        return fail_stage(fmt::format("sent payload_size={}, above max_payload_size={}", header_.payload_size,
                                      max_answer_size_));
      }
      payload_ = Bytes::allocate(header_.payload_size);
      has_header_ = true;
    }
    if (!read_fully({payload_.get_writable_data(), payload_.size()})) return;
    has_header_ = false;
    handle_answer(header_.flags, std::move(payload_));
  }

  /// Continues the previous call if that returned false.
  bool read_fully(std::span<uint8_t> target) {
    if (target.empty()) return true;
    const ssize_t size = recv(get_socket(), &target[read_size_], target.size() - read_size_, 0);
    if (size > 0) {
      read_size_ += size;
    } else if (size == 0 || (errno != EAGAIN && errno != EINTR)) {
      stop_polling();
      if (!is_flushed_ || !pending_units_.empty()) exit_timer_->start_at(runtime_.now() + exit_status_delay);
    }
    if (read_size_ < target.size()) return false;
    read_size_ = 0;
    return true;
  }

  void handle_answer(uint32_t flags, Bytes payload) {
    if (flags == external_error_flag) {
      return fail_stage(fmt::format("failed: {:?}", payload.as_text().substr(0, max_stage_error_size)));
    }
    if ((flags & ~allowed_flags_) != 0) return fail_stage(fmt::format("sent invalid flags={:#x}", flags));
    if (pending_units_.empty()) return fail_stage("sent more answers than it has received units");
    accepts_pauses_ |= (flags & external_pause_flag) != 0;
    const PendingUnit unit = pending_units_.front();
    pending_units_.pop_front();
    last_progress_time_ = runtime_.get_observed_time();
    if (server_ != nullptr) server_->handle_answer();
    if (unit.is_decode_only) return listener_.handle_decoded(1);
    if (!lane_.contains(unit.position)) return;
    if (std::exchange(is_keyframe_required_, false) && (flags & unit_flags::keyframe) == 0) {
      return fail_stage("did not start its video with a keyframe");
    }
    if (!std::exchange(has_result_, true)) progress_timer_->start_at(runtime_.now() + progress_timeout_);
    const uint32_t checksum = compute_checksum(payload);
    listener_.handle_result({.position = unit.position,
                             .flags = static_cast<uint8_t>(flags),
                             .checksum = checksum,
                             .payload = std::move(payload),
                             .replay_count = static_cast<uint16_t>(flags >> external_replay_count_shift)});
  }

  void check_progress() {
    if (pending_units_.empty()) return;
    const Duration timeout = progress_timeout_ + (has_result_ ? 0us : external_stage_startup_timeout);
    const Duration remaining_time = last_progress_time_ + timeout - runtime_.get_observed_time();
    if (remaining_time > 0us) return progress_timer_->start_at(runtime_.now() + remaining_time);
    if (server_ != nullptr) server_->handle_session_timeout(last_progress_time_);
    fail_stage(fmt::format("did not answer position={} within timeout_ms={}", pending_units_.front().position,
                           timeout / 1ms));
  }

  void stop_polling() {
    if (std::exchange(is_polling_, false)) poller_.remove(get_socket());
  }

  void fail_stage(const std::string& cause) {
    stop_polling();
    progress_timer_->cancel();
    exit_timer_->cancel();
    listener_.handle_failure(
        fmt::format("{}{} {}", program_ ? stage_program_prefix : stage_server_prefix, kind_, cause));
  }

  Runtime& runtime_;
  Poller& poller_;
  Listener& listener_;
  const std::string kind_;
  const Duration progress_timeout_;
  const Lane lane_;
  const bool is_audio_;
  const bool has_annotations_;
  const size_t max_answer_size_;
  const uint32_t allowed_flags_;
  /// Either a process of its own, or a session with a server.
  std::unique_ptr<StageProgram> program_;
  StageServer* server_ = nullptr;
  UniqueDescriptor session_;
  ByteQueue input_;
  std::deque<PendingUnit> pending_units_;
  uint64_t last_sequence_ = 0;
  Instant last_progress_time_;
  ExternalOutputHeader header_;
  Bytes payload_;
  size_t read_size_ = 0;
  bool has_result_ = false;
  bool has_header_ = false;
  bool is_keyframe_required_;
  bool accepts_pauses_ = false;
  bool is_flushed_ = false;
  bool is_polling_ = true;
  std::unique_ptr<Timer> write_timer_;
  std::unique_ptr<Timer> progress_timer_;
  std::unique_ptr<Timer> exit_timer_;
};

}  // namespace

std::string format_start_line(const OfferLease& offer) {
  const std::string& text = offer.track.stage.parameters;
  const auto parameters = nlohmann::json::parse(text.empty() ? "{}" : text, nullptr, false);
  if (!parameters.is_object()) throw std::invalid_argument("stage parameters are not a JSON object");
  const size_t dot_index = offer.track.name.find('.');
  nlohmann::json start{
      {"version", external_protocol_version},
      {"channel", offer.channel_name},
      {"track", offer.track.name},
      {"language", dot_index == std::string::npos ? "" : offer.track.name.substr(dot_index + 1)},
      {"source", offer.track.source == Source::video ? "video" : "audio"},
      {"format", offer.format == MediaFormat::h264_aac ? "h264_aac" : "synthetic"},
      {"max_latency_ms", offer.track.stage.max_latency / 1ms},
      {"parameters", parameters}};
  if (const auto& lane = offer.track.lane) start["lane"] = {{"index", lane->index}, {"count", lane->count}};
  if (offer.track.analyser) start["has_annotations"] = true;
  if (offer.track.stage.has_sentences()) {
    start["has_sentences"] = true;
    start["max_replay_ms"] = offer.track.stage.max_replay_time / 1ms;
  }
  if (has_replay_count(offer.track)) start["has_replay_count"] = true;
  if (offer.may_lack_history) start["may_lack_history"] = true;
  if (offer.has_bursty_input) start["has_bursty_input"] = true;
  return start.dump() + '\n';
}

std::unique_ptr<Stage> create_external_stage(const StageEnvironment& environment, const OfferLease& offer,
                                             Stage::Listener& listener) {
  return std::make_unique<ExternalStage>(environment, offer, listener);
}

}  // namespace tracksplit
