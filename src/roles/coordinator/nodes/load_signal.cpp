#include "roles/coordinator/nodes/load_signal.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "adapters/directory/control_link.h"

namespace tracksplit {
namespace {

using enum LoadLevel;

/// A node whose load was recently high may not have a tenth of a core.
constexpr int64_t min_initial_start_count = 8;
/// Leaves headroom for the bursts of a failover.
constexpr Duration max_admission_delay = max_queueing_delay * 2 / 5;
/// Work threads that are this busy have a queue that does not empty.
constexpr float max_processor_pressure = 0.95F;
/// A unit and its result are synced one after the other, so viewers notice a slower disk.
constexpr Duration max_sync_delay = max_output_delay / 10;

/// Of NodeLoad::network_delay.
constexpr Duration high_network_delay = max_queueing_delay / 2;
constexpr Duration max_network_delay = 2 * max_queueing_delay;
/// A loop that is busy or paused for less than this share of the time has idle time.
constexpr float max_idle_loop_pressure = 0.75F;
/// Steal explains a node's delays if it is at least this share, and the loop needs less than this of the
/// rest.
constexpr float min_stolen_share = 0.1F;
constexpr float max_unstolen_pressure = 0.5F;

/// A node that is not throttled may get this many channels for each one that it has measured.
constexpr double unthrottled_growth_factor = 5;
/// Events wait for half of an iteration while the loop is busy. A CPU quota or a shared core stretches
/// iterations beyond this long before the node is overloaded.
constexpr Duration max_unthrottled_iteration = 2ms;
/// A larger share outweighs all earlier reports.
constexpr float max_unthrottled_paused_share = 0.1F;
constexpr Duration peak_lifetime = 10s;

bool has_short_iterations(const NodeLoad& load) {
  return load.pressure > 0 && 2 * load.queueing_delay <= load.pressure * max_unthrottled_iteration;
}

bool has_long_iterations(const NodeLoad& load) {
  return load.pressure > 0 && load.queueing_delay > load.pressure * max_unthrottled_iteration;
}

LoadLevel classify_network(Duration delay) {
  return delay >= max_network_delay ? overloaded : delay >= high_network_delay ? high : low;
}

LoadLevel classify_cpu(Role role, const NodeLoad& load, Duration max_delay) {
  if (load.is_starved && load.queueing_delay >= std::max(max_delay, max_queueing_delay * 2 / 3))
    return severe;
  // A starved loop whose events hardly wait can carry more channels in larger batches.
  if (load.is_starved && max_delay == max_admission_delay) max_delay /= 2;
  if (load.queueing_delay >= max_delay || load.has_cutoff ||
      (is_processor(role) && load.pressure >= max_processor_pressure))
    return overloaded;
  return load.is_starved || load.queueing_delay >= max_queueing_delay / 3 ? high : low;
}

LoadLevel classify_disk(const DiskLoad& disk, Duration sync_delay, int64_t channel_count) {
  if (disk.is_congested || sync_delay >= stalled_sync_delay) return severe;
  const bool has_long_syncs = sync_delay >= max_sync_delay / 2;
  if (disk.lacks_bandwidth && (channel_count >= min_initial_start_count || has_long_syncs))
    return disk.is_copying_history ? overloaded : severe;
  if (sync_delay >= max_sync_delay) return overloaded;
  return disk.lacks_bandwidth || has_long_syncs ? high : low;
}

/// Returns how many channels would keep the event loop half busy, which leaves time for their starts.
int64_t estimate_start_count(Role role, const NodeLoad& load, int64_t channel_count) {
  const float count = static_cast<float>(channel_count) / (2 * load.pressure);
  const bool is_limited = !is_processor(role) && count > 0 && count < max_initial_start_count;
  return is_limited ? std::max(static_cast<int64_t>(count), min_initial_start_count)
                    : max_initial_start_count;
}

/// Returns by which share of its channels a node may grow in one step. The queueing delay stays low until the
/// loop is saturated, and a CPU quota hides half of the load: the loop is also stopped while it is idle.
double compute_growth_factor(float utilization) { return std::clamp(2 - 4.0 * utilization, 0.25, 1.0); }

}  // namespace

void ResourceLoad::add_level(LoadLevel level, int64_t interval_count) {
  previous_level_ = std::exchange(level_, level);
  (high_samples_ <<= 1)[0] = get_confirmed_level() >= high;
  for (int64_t index = 0; index < interval_count; ++index)
    (overloaded_samples_ <<= 1)[0] = level >= overloaded;
  is_overloaded_ = is_overloaded_ ? is_often_overloaded()
                                  : overloaded_samples_.count() * 6 >= overloaded_samples_.size() * 5;
}

void LoadSignal::add_report(Role role, const NodeLoad& load, int64_t channel_count, Duration interval) {
  // With few channels, a delay is more likely the noise of a shared machine.
  const int64_t min_channel_count = load.is_starved ? min_initial_start_count : max_initial_start_count;
  const Duration max_delay = channel_count < min_channel_count ? max_queueing_delay : max_admission_delay;
  // A disk that copies history is allowed a higher sync delay. Otherwise a replica would leave each disk that
  // it moves to, and start another copy.
  const Duration sync_delay =
      load.disk.sync_delay - (load.disk.is_copying_history ? stalled_sync_delay / 2 : 0us);
  // An overloaded node reports less often. One pause must still not count as a lasting overload.
  const auto interval_count = std::clamp<int64_t>(interval / load_report_interval, 1, 3);
  paused_share_ = std::midpoint(paused_share_, load.paused_share);
  // If the host pauses a loop that has idle time, its events wait as long with fewer channels.
  const bool is_delayed_by_host = !load.has_cutoff && !load.is_starved &&
                                  load.pressure < max_idle_loop_pressure && 2 * paused_share_ > load.pressure;
  // The pressure and the delay lag behind the steal, so it decays as they do.
  stolen_share_ = std::max(load.stolen_share, std::midpoint(stolen_share_, load.stolen_share));
  const float unstolen_pressure = std::max(load.pressure - stolen_share_, 0.0F);
  const bool is_delayed_by_steal = !load.has_cutoff && stolen_share_ >= min_stolen_share &&
                                   unstolen_pressure < max_unstolen_pressure &&
                                   load.pressure < max_processor_pressure;
  cpu_.add_level(std::min(classify_cpu(role, load, max_delay),
                          is_delayed_by_host || is_delayed_by_steal ? high : severe),
                 interval_count);
  // The round trips of a starved loop include its own delay.
  network_.add_level(classify_network(is_delayed_by_host || load.is_starved ? 0us : load.network_delay),
                     interval_count);
  disk_.add_level(classify_disk(load.disk, sync_delay, channel_count), interval_count);
  const int64_t loaded_count = is_disk_loaded(load.disk.throughput) ? interval_count : -interval_count;
  disk_loaded_time_ =
      std::clamp(disk_loaded_time_ + loaded_count * load_report_interval, 0us, overload_window * 3 / 2);
  if (load.disk.throughput.bandwidth_kbps != 0 || disk_loaded_time_ == 0us)
    disk_throughput_ = load.disk.throughput;
  is_severely_overloaded_ = load.disk.is_congested || sync_delay >= stalled_sync_delay;
  for (const ResourceLoad* resource : {&cpu_, &disk_})
    is_severely_overloaded_ |= resource->get_level() == severe && resource->get_confirmed_level() >= high;

  // Starts that have waited bring seconds of backlog, and several at once would get live channels suspended.
  max_window_ = get_level() >= overloaded ? 0 : cpu_.is_often_overloaded() ? 1 : INT64_MAX;
  if (network_.get_level() >= high)
    max_window_ = std::min<int64_t>(max_window_, network_.get_level() == high ? 1 : 0);
  // The pressure of a processor comes in bursts, and its reservations already limit its channels.
  if (is_processor(role)) max_window_ = INT64_MAX;
  initial_start_count_ =
      cpu_.was_recently_high() ? min_initial_start_count : estimate_start_count(role, load, channel_count);
  // The headroom falls at once and rises gradually. Otherwise one low sample would admit another channel.
  // A CPU quota pauses a loop just as the host does, so such a node gets only one channel at a time.
  const double min_headroom = is_delayed_by_steal ? 1 - unstolen_pressure : is_delayed_by_host ? 0.01 : 0.0;
  const double headroom = std::max(1 - to_seconds(load.queueing_delay) / to_seconds(max_delay), min_headroom);
  headroom_ = std::min(headroom, std::midpoint(headroom_, headroom));
  // A pause may be the first sign of a CPU quota, which the smoothed utilization shows only a step later.
  const float utilization = is_delayed_by_steal ? unstolen_pressure : load.pressure + load.paused_share;
  // So are long iterations in two reports, since those of a batch of starts end sooner.
  const bool seems_throttled =
      !is_processor(role) && !is_delayed_by_steal && has_long_iterations(load) && !unthrottled_samples_[0];
  if (!is_processor(role))
    growth_factor_ = compute_growth_factor(utilization) / (load.paused_share > 0 || seems_throttled ? 2 : 1);
  (unthrottled_samples_ <<= 1)[0] = load.paused_share == 0 && has_short_iterations(load);
  if (seems_throttled || load.paused_share > max_unthrottled_paused_share || load.is_starved ||
      get_level() >= overloaded)
    unthrottled_samples_.reset();
  channel_counts_ = {channel_count, channel_counts_[0]};
  start_counts_ = {0, start_counts_[0], start_counts_[1]};
  update_peak_count(load, channel_count - count_unmeasured_starts());
}

void LoadSignal::update_peak_count(const NodeLoad& load, int64_t measured_count) {
  // One overloaded report may only show the work of ending many channels.
  if (load.is_starved || load.has_cutoff || load.paused_share > max_unthrottled_paused_share ||
      std::max(cpu_.get_confirmed_level(), disk_.get_confirmed_level()) >= overloaded ||
      ++peak_report_count_ > peak_lifetime / load_report_interval)
    peak_count_ = 0;
  if (measured_count < peak_count_ || get_level() >= overloaded || load.is_starved) return;
  peak_count_ = measured_count;
  peak_report_count_ = 0;
}

int64_t LoadSignal::count_unmeasured_starts() const {
  return std::accumulate(start_counts_.begin(), start_counts_.end(), int64_t{0});
}

int64_t LoadSignal::count_allowed_starts(int64_t channel_count, int64_t disk_window,
                                         int64_t nominal_count) const {
  if (is_overloaded()) return 0;
  const int64_t unmeasured_count = count_unmeasured_starts();
  const int64_t measured_count = std::max<int64_t>(channel_count - unmeasured_count, 0);
  const double window = std::max(static_cast<double>(initial_start_count_ - measured_count),
                                 growth_factor_ * static_cast<double>(measured_count));
  const auto scale_window = [this](double count) {
    return static_cast<int64_t>(std::ceil(count * headroom_ * headroom_));
  };
  int64_t scaled_window = scale_window(window);
  // An ingest's count lags behind its starts, which makes `measured_count` too low during a burst.
  const int64_t carried_count = std::max(measured_count, std::ranges::min(channel_counts_));
  // The starts themselves lengthen the iterations, so the reports before them count too.
  if (2 * unthrottled_samples_.count() >= unthrottled_samples_.size()) {
    scaled_window = std::max(
        scaled_window, std::min(scale_window(unthrottled_growth_factor * static_cast<double>(carried_count)),
                                nominal_count - carried_count));
  }
  // A loop that has just carried many channels has had long iterations, which does not mean that it is
  // throttled.
  if (const int64_t ended_count = peak_count_ - carried_count; ended_count > 0) {
    const int64_t max_count = std::min(
        peak_count_ + scale_window(growth_factor_ * static_cast<double>(peak_count_)), nominal_count);
    scaled_window = std::max(
        scaled_window, std::min(scale_window(unthrottled_growth_factor * static_cast<double>(ended_count)),
                                max_count - measured_count));
  }
  return std::max<int64_t>(std::min({scaled_window, max_window_, disk_window}) - unmeasured_count, 0);
}

}  // namespace tracksplit
