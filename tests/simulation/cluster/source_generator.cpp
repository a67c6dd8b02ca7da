#include "simulation/cluster/source_generator.h"

#include "adapters/stage/synthetic_payload.h"

namespace tracksplit {

SourceGenerator::SourceGenerator(Runtime& runtime, const PerSource<SourceRate>& rates, SourceOptions options,
                                 std::function<void(Unit)> on_unit)
    : runtime_(runtime),
      rates_(rates),
      options_(options),
      on_unit_(std::move(on_unit)),
      start_time_(runtime.now()),
      random_(runtime.generate_random()),
      timer_(runtime.create_timer([this] { emit_due_units(); })) {
  timer_->start_at(start_time_);
}

void SourceGenerator::emit_due_units() {
  while (true) {
    const bool is_frame_next =
        !rates_.audio.is_present() || get_due_time(Source::video) <= get_due_time(Source::audio);
    const Source source = options_.sends_video && is_frame_next ? Source::video : Source::audio;
    if (get_due_time(source) > runtime_.now()) return timer_->start_at(get_due_time(source));

    unit_age_ = runtime_.now() - get_due_time(source);
    Duration& offset = next_offsets_[source];
    Unit unit{.source = source,
              .sequence = next_sequences_[source]++,
              .timestamp = options_.first_timestamp + timestamp_step_ + offset,
              .duration_us = static_cast<uint32_t>(rates_[source].unit_interval.count())};
    const size_t full_size = rates_[source].kbps * rates_[source].unit_interval.count() / 8000;
    const size_t payload_size = options_.has_full_payloads ? full_size : random_.draw_integer(16, 48);
    unit.payload = generate_payload(random_.generate(), payload_size);
    if (source == Source::video && offset >= next_keyframe_offset_) {
      unit.flags = unit_flags::keyframe;
      next_keyframe_offset_ = offset + options_.keyframe_interval;
    }
    offset += rates_[source].unit_interval;
    if (random_.draw_boolean(options_.dropout_probability))
      offset += random_.draw_duration(0us, options_.max_dropout);
    on_unit_(std::move(unit));
  }
}

}  // namespace tracksplit
