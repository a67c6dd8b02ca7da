#include "bench/audience.h"

#include <cmath>
#include <numeric>

#include "adapters/stage/synthetic_payload.h"

namespace tracksplit::bench {
namespace {

constexpr Duration pick_retry_interval = 100ms;
/// Draws over all channels before a linear pass over the live ones.
constexpr int max_draw_count = 16;
constexpr Duration max_wait_time = 168h;

/// Returns the index at which `fraction` of the total weight is reached, or nothing if the total is zero.
std::optional<size_t> find_weighted_index(const std::vector<double>& cumulative_weights, double fraction) {
  const auto bound = std::ranges::upper_bound(cumulative_weights, fraction * cumulative_weights.back());
  return bound == cumulative_weights.end() ? std::nullopt : std::optional(bound - cumulative_weights.begin());
}

std::vector<double> accumulate_weights(std::vector<double> weights) {
  std::partial_sum(weights.begin(), weights.end(), weights.begin());
  return weights;
}

Duration round_to_duration(double microseconds) {
  return Duration(std::llround(std::min<double>(microseconds, max_wait_time.count())));
}

/// The gaps and delays of a viewer whose link changes are not the cluster's.
ViewerKind get_viewer_kind(const ViewerGroup& group) {
  return group.read_kbps || group.link_kbps.size() > 1 ? ViewerKind::slow_reader : ViewerKind::audience;
}

}  // namespace

double SeededRandom::draw_uniform() {
  return static_cast<double>(combine_keys(key_, draw_count_++) >> 11) * 0x1p-53;
}

OutputPicker::OutputPicker(const RunPlan& plan, const ViewerGroup& group) : group_(group) {
  for (size_t rank = 1; rank <= plan.channels.size(); ++rank)
    channel_weights_.push_back(std::pow(rank, -group.zipf_exponent));
  cumulative_weights_ = accumulate_weights(channel_weights_);
}

std::optional<uint32_t> OutputPicker::pick_channel(SeededRandom& random,
                                                   const std::function<bool(uint32_t)>& is_live) const {
  if (group_.channel) return is_live(*group_.channel) ? group_.channel : std::nullopt;
  for (int draw = 0; draw < max_draw_count; ++draw) {
    const auto channel = find_weighted_index(cumulative_weights_, random.draw_uniform());
    if (channel && is_live(*channel)) return channel;
  }
  std::vector<double> weights = channel_weights_;
  for (uint32_t channel = 0; channel < weights.size(); ++channel) {
    if (!is_live(channel)) weights[channel] = 0;
  }
  return find_weighted_index(accumulate_weights(std::move(weights)), random.draw_uniform());
}

size_t OutputPicker::pick_language(SeededRandom& random, const ChannelModel& channel) const {
  std::vector<double> weights = group_.language_weights;
  weights.resize(channel.get_group().languages.size(), weights.empty() ? 1 : 0);
  return find_weighted_index(accumulate_weights(std::move(weights)), random.draw_uniform()).value_or(0);
}

AudienceViewer::AudienceViewer(LoadContext& context, const OutputPicker& picker,
                               const std::function<bool(uint32_t)>& is_live, uint64_t viewer_index,
                               Duration start_time)
    : context_(context),
      picker_(picker),
      is_live_(is_live),
      viewer_index_(viewer_index),
      random_(combine_keys(~context.recorder.plan.scenario.seed, viewer_index)),
      session_timer_(context.runtime.create_timer([this] { start_session(); })) {
  session_timer_->start_at(context.clock.origin + start_time);
  if (picker.get_group().read_kbps) {
    read_timer_ = context.runtime.create_timer([this] {
      if (session_ && session_->viewer != nullptr) session_->viewer->set_reading_paused(false);
    });
  }
  if (const ViewerGroup& group = picker.get_group(); group.is_adaptive()) {
    link_ = std::make_unique<ShapedLink>(context.runtime, group.link_kbps, group.link_step,
                                         context.clock.origin + start_time,
                                         context.recorder.measurements.adaptation.connection_count);
  }
}

Runtime& AudienceViewer::get_viewer_runtime() {
  if (link_ != nullptr) return *link_;
  return picker_.get_group().is_browser ? browser_runtime_ : context_.runtime;
}

void AudienceViewer::start_session() {
  const ViewerGroup& group = picker_.get_group();
  const RunPlan& plan = context_.recorder.plan;
  const Duration now = context_.clock.now();
  end_session();
  if (now >= std::min(plan.scenario.duration, group.stop.value_or(unbounded_time))) return;
  const auto channel_index = picker_.pick_channel(random_, is_live_);
  if (!channel_index) return session_timer_->start_at(context_.clock.origin + now + pick_retry_interval);

  const ChannelModel& channel = plan.channels[*channel_index];
  const size_t language = picker_.pick_language(random_, channel);
  session_.emplace(context_.recorder, channel, language, get_viewer_kind(group), now);
  Viewer::Handlers handlers{
      .on_accepted = std::bind_front(&AudienceViewer::handle_accepted, this),
      .on_bundle =
          [this](const Bundle& bundle) {
            session_->channel.visit_renumbered(bundle, std::bind_front(&AudienceViewer::handle_bundle, this));
          },
      .on_interrupted = [this](const Error& cause) { session_->meter.handle_error(cause, false); },
      .on_finished = std::bind_front(&AudienceViewer::handle_finished, this),
      .on_suspension =
          [this](const ChannelSuspension& suspension) {
            session_->meter.handle_suspension(!suspension.reason.empty(), context_.clock.now());
          },
      .on_skip = [this](const BundlesSkipped& skipped) { session_->renditions->handle_skip(skipped); }};
  session_->viewer =
      std::make_unique<Viewer>(get_viewer_runtime(),
                               ViewerOptions{.addresses = get_edge_addresses(),
                                             .channel = channel.get_name(),
                                             .language = channel.get_group().languages[language],
                                             .wait_for_channel = true,
                                             .is_adaptive = group.is_adaptive()},
                               session_->meter.get_trace().wrap_handlers(
                                   std::move(handlers), [this] { return context_.clock.now(); }));

  Duration end_time = group.stop.value_or(unbounded_time);
  if (group.mean_session) {
    end_time = std::min(end_time, now + round_to_duration(-std::log1p(-random_.draw_uniform()) *
                                                          group.mean_session->count()));
  }
  if (end_time != unbounded_time) session_timer_->start_at(context_.clock.origin + end_time);
}

void AudienceViewer::end_session() {
  if (session_) session_->meter.close(context_.clock.now());
  session_.reset();
}

std::vector<std::string> AudienceViewer::get_edge_addresses() const {
  const Endpoints& endpoints = context_.endpoints;
  return rotate_addresses(picker_.get_group().is_browser ? endpoints.http_edges : endpoints.edges,
                          viewer_index_);
}

void AudienceViewer::handle_accepted(const WatchAccepted& accepted, const std::string& address) {
  Session& session = *session_;
  const bool is_new_incarnation = accepted.cursor.incarnation != session.stream.get_cursor().incarnation;
  if (is_new_incarnation && link_ != nullptr) {
    session.renditions = std::make_unique<RenditionChecker>(session.channel, session.language_index,
                                                            session.meter.get_subject(), session.stream,
                                                            context_.recorder.measurements);
  } else if (is_new_incarnation) {
    session.history.emplace(
        context_.recorder.histories,
        HistoryKey{session.channel.get_index(), session.language_index, accepted.cursor.incarnation},
        session.channel, session.meter.get_subject(), context_.recorder.measurements.violations);
  }
  session.stream.handle_accepted(accepted.cursor);
  session.meter.handle_accepted(address);
}

void AudienceViewer::handle_bundle(const Bundle& bundle) {
  const Duration now = context_.clock.now();
  if (session_->renditions != nullptr)
    session_->renditions->check_bundle(bundle, session_->viewer->get_rendition());
  const bool is_spliced = session_->stream.is_splicing();
  raise_maximum(context_.recorder.measurements.skew, session_->stream.check_bundle(bundle));
  for (const auto& [source, range] : session_->stream.take_skipped_ranges())
    ++context_.recorder.measurements
          .skipped_ranges[{session_->channel.get_index(), source, range.first, range.end}];
  if (session_->history)
    is_spliced ? session_->history->skip_bundle() : session_->history->check_bundle(bundle);
  session_->meter.handle_bundle(bundle, now);
  if (read_timer_ != nullptr) throttle_reading(bundle, now);
}

void AudienceViewer::throttle_reading(const Bundle& bundle, Duration now) {
  const double bit_count = 8.0 * (frame_header_size + get_encoded_size(bundle));
  session_->viewer->set_reading_paused(true);
  read_timer_->start_at(context_.clock.origin + now +
                        round_to_duration(bit_count * 1000 / *picker_.get_group().read_kbps));
}

void AudienceViewer::handle_finished(const std::optional<Error>& error) {
  if (error) {
    session_->meter.handle_error(*error, true);
    session_->viewer.reset();
    return;
  }
  if (session_->history) session_->history->check_end(session_->stream.get_cursor().next_bundle);
  session_->meter.handle_stream_end(context_.clock.now());
  end_session();
  if (picker_.get_group().mean_session)
    session_timer_->start_at(context_.runtime.now() + pick_retry_interval);
}

void AudienceViewer::handle_fault(const std::shared_ptr<const FaultNotice>& notice) {
  if (session_) session_->meter.handle_fault(*notice);
}

void AudienceViewer::update_addresses() {
  if (!session_ || session_->viewer == nullptr) return;
  session_->viewer->set_addresses(get_edge_addresses());
}

bool AudienceViewer::is_drained() const {
  if (!session_ || session_->viewer == nullptr ||
      get_viewer_kind(picker_.get_group()) == ViewerKind::slow_reader)
    return true;
  return session_->channel.is_abandoned();
}

void AudienceViewer::close() {
  session_timer_->cancel();
  end_session();
}

}  // namespace tracksplit::bench
