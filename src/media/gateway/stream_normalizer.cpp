#include "media/gateway/stream_normalizer.h"

#include <spdlog/spdlog.h>

#include "media/aac/adts.h"

namespace tracksplit {
namespace {

/// Measured in journal/media-conversion.md.
constexpr double audio_conversion_cores = 0.03;
constexpr Duration cpu_per_megapixel = 16ms;
/// About a minute of media: the converter hangs, or is too slow.
constexpr size_t max_entry_count = 4096;
constexpr size_t max_caught_up_request_count = 2;
/// One for each source, and some that are finishing.
constexpr size_t max_converter_count = 6;
/// Per source.
constexpr size_t max_failure_count = 3;
constexpr Duration failure_window = 10min;
/// No picture is shown this long before it is decoded.
constexpr Duration min_composition_offset = -1s;

/// At lower sample rates an ADTS header may hide HE-AAC, and a packet lasts longer than the permitted skew.
bool can_pass_audio(const MediaFrame& frame) {
  if (frame.codec != Codec::aac || !frame.configuration.empty()) return false;
  const std::optional<AdtsHeader> header = parse_adts_header(frame.payload);
  if (!header || header->block_count != 1) return false;
  const AacFormat& format = header->format;
  return format.object_type == AacFormat::low_complexity_object_type && format.get_sample_rate() >= 32'000 &&
         format.get_sample_rate() <= 48'000 &&
         (format.get_channel_count() == 1 || format.get_channel_count() == 2);
}

void check_payload_size(const MediaFrame& frame) {
  if (frame.payload.size() <= max_payload_size) return;
  throw MediaError(fmt::format("frame of {} bytes exceeds {}", frame.payload.size(), max_payload_size));
}

}  // namespace

StreamNormalizer::StreamNormalizer(ConverterPool& pool, Handlers handlers)
    : pool_(pool),
      handlers_(std::move(handlers)),
      timeline_([this](MediaFrame frame) { route_frame(std::move(frame)); }),
      video_(
          {.pass_frame = [this](MediaFrame frame) { push_entry({.frame = std::move(frame)}); },
           .start_converter = [this] { return start_converter(Source::video); },
           .convert = [this](ConversionRequest request) { send_request(std::move(request)); },
           .has_converter_caught_up =
               [this] { return converters_.video->get_unanswered_count() <= max_caught_up_request_count; }}) {
}

void StreamNormalizer::add_frame(MediaFrame frame, Instant now, Instant observed_time) {
  check_payload_size(frame);
  if (frame.composition_offset < min_composition_offset) frame.composition_offset = 0us;
  last_arrival_times_[frame.source] = observed_time_ = observed_time;
  repairs_timestamps_ ? timeline_.add_frame(std::move(frame), now) : route_frame(std::move(frame));
}

void StreamNormalizer::handle_tick(Instant now, Instant observed_time) {
  observed_time_ = observed_time;
  for (const std::weak_ptr<ConverterProcess>& running : running_converters_) {
    if (const auto converter = running.lock()) converter->check_progress(observed_time);
  }
  timeline_.emit_frames(now);
  if (has_only_video()) video_.advance_time(last_video_time_ + (observed_time - *last_arrival_times_.video));
}

void StreamNormalizer::finish_stream() {
  timeline_.flush();
  video_.reset_decoder();
  if (converters_.audio) send_request({.source = Source::audio, .is_last = true});
}

bool StreamNormalizer::has_only_video() const {
  return last_arrival_times_.video &&
         last_arrival_times_.audio < *last_arrival_times_.video - 2 * min_video_pause;
}

void StreamNormalizer::route_frame(MediaFrame frame) {
  if (handlers_.on_timed_frame) handlers_.on_timed_frame(frame);
  if (frame.source == Source::audio) return route_audio_frame(std::move(frame));
  last_video_time_ = frame.decode_time;
  video_.add_frame(std::move(frame));
}

void StreamNormalizer::route_audio_frame(MediaFrame frame) {
  video_.advance_time(frame.decode_time - timeline_.get_lag(Source::video));
  if (!converters_.audio && can_pass_audio(frame)) return pass_audio_frame(std::move(frame));
  if (!converters_.audio && !start_converter(Source::audio)) {
    throw MediaError("this ingest has no capacity to convert the audio: send AAC-LC at 44.1 or 48 kHz");
  }
  send_request({.source = Source::audio, .frame = std::move(frame)});
}

void StreamNormalizer::pass_audio_frame(MediaFrame frame) {
  if (!passed_audio_clock_) passed_audio_clock_.emplace([](std::optional<Duration>) {});
  passed_audio_clock_->add_packet(frame.decode_time, AacFormat::frame_sample_count,
                                  parse_adts_header(frame.payload)->format.get_sample_rate());
  passed_audio_.push_back(frame);
  push_entry({.frame = std::move(frame)});
  if (passed_audio_.size() <= replayed_audio_packet_count) return;
  passed_audio_.pop_front();
  // Players count samples, so a drift that is not resampled ends in a dropout.
  if (!passed_audio_clock_->is_drifting() || !start_converter(Source::audio)) return;
  std::optional<Duration> splice_time = std::exchange(passed_audio_clock_, std::nullopt)->get_next_time();
  for (MediaFrame& packet : std::exchange(passed_audio_, {})) {
    send_request({.source = Source::audio,
                  .frame = std::move(packet),
                  .audio_splice_time = std::exchange(splice_time, std::nullopt)});
  }
}

void StreamNormalizer::push_entry(Entry entry) {
  queued_size_ += entry.frame.payload.size();
  entries_.push_back(std::move(entry));
  if (entries_.size() > max_entry_count || queued_size_ > max_queued_media_size) {
    throw MediaError(fmt::format("{} frames are waiting for conversion", entries_.size()));
  }
}

bool StreamNormalizer::start_converter(Source source) {
  std::erase_if(running_converters_, [](const auto& converter) { return converter.expired(); });
  if (running_converters_.size() == max_converter_count || !pool_.has_capacity(estimate_cores(source)))
    return false;
  converters_[source] = std::make_shared<ConverterProcess>(pool_, handlers_.on_ready);
  running_converters_.push_back(converters_[source]);
  return converters_[source]->reserve_cores(estimate_cores(source));
}

void StreamNormalizer::send_request(ConversionRequest request) {
  std::shared_ptr<ConverterProcess> converter = converters_[request.source];
  if (request.is_last) converters_[request.source].reset();
  request.video.max_kbps = max_kbps_.video;
  request.max_audio_kbps = max_kbps_.audio;
  converter->send_request(request);
  // Nothing waits for a converter that warms up.
  if (request.source == Source::video && !request.video.start_time) return converter->discard_results();
  push_entry({.converter = std::move(converter)});
}

void StreamNormalizer::emit_frames() {
  check_converters();
  while (!entries_.empty()) {
    const std::shared_ptr<ConverterProcess> converter = entries_.front().converter;
    std::optional<ConversionResult> result = converter ? converter->take_result() : std::nullopt;
    if (converter && !result && !converter->get_failure()) return;
    MediaFrame frame = std::move(entries_.front().frame);
    entries_.pop_front();
    queued_size_ -= frame.payload.size();
    if (!converter) handlers_.on_frame(std::move(frame));
    if (result) handle_result(*converter, std::move(*result));
  }
}

void StreamNormalizer::handle_result(ConverterProcess& converter, ConversionResult result) {
  if (result.source_picture_size && &converter == converters_.video.get()) {
    video_.set_picture_size(*result.source_picture_size);
    if (!converter.reserve_cores(estimate_cores(Source::video))) {
      throw MediaError(fmt::format("this ingest has no capacity to convert video of picture_size={}",
                                   result.source_picture_size->format()));
    }
  }
  for (MediaFrame& frame : result.frames) {
    check_payload_size(frame);
    if (frame.source == Source::video || can_pass_audio(frame)) handlers_.on_frame(std::move(frame));
  }
}

void StreamNormalizer::check_converters() {
  for (const std::weak_ptr<ConverterProcess>& running : running_converters_) {
    const auto converter = running.lock();
    const std::optional<std::string> failure = converter ? converter->get_failure() : std::nullopt;
    if (!failure || !converter->restart_process()) continue;
    has_replayed_requests_ = true;
    spdlog::warn("repeating the requests of a converter in a new process: cause={:?}", *failure);
  }
  for (const Source source : all_sources) {
    if (!converters_[source] || !converters_[source]->get_failure()) continue;
    const std::string failure = *converters_[source]->get_failure();
    std::erase_if(failure_times_[source],
                  [&](Instant time) { return observed_time_ - time >= failure_window; });
    if (failure_times_[source].size() == max_failure_count) throw MediaError(failure);
    failure_times_[source].push_back(observed_time_);
    has_restarted_converter_ = true;
    spdlog::warn("restarting a converter: cause={:?}", failure);
    source == Source::video ? video_.reset_decoder() : converters_.audio.reset();
  }
}

// The source's size and rate bound the cost of encoding too.
double StreamNormalizer::estimate_cores(Source source, const VideoFormat& format) {
  if (source == Source::audio) return audio_conversion_cores;
  return audio_conversion_cores + static_cast<double>(format.picture_size.get_pixel_count()) / 1e6 *
                                      cpu_per_megapixel / format.frame_interval;
}

}  // namespace tracksplit
