#include "adapters/stage/untranslated_stage.h"

#include <deque>
#include "base/core/lifetime.h"

namespace tracksplit {
namespace {

class UntranslatedStage final : public Stage {
 public:
  UntranslatedStage(Runtime& runtime, Listener& listener)
      : runtime_(runtime), listener_(listener), timer_(runtime.create_timer([this] { answer_units(); })) {}

  void submit_annotated(Position position, Unit unit, const Bytes& /*annotation*/) override {
    units_.emplace_back(position, std::move(unit));
    timer_->start_at(runtime_.now());
  }
  void flush() override {}

 private:
  void answer_units() {
    const LifetimeToken lifetime = lifetime_.get_token();
    while (!lifetime.expired() && !units_.empty()) {
      auto [position, unit] = std::move(units_.front());
      units_.pop_front();
      if (unit.has_flag(unit_flags::decode_only)) {
        listener_.handle_decoded(1);
        continue;
      }
      listener_.handle_result(
          {.position = position,
           .flags = static_cast<uint8_t>((unit.flags & unit_flags::keyframe) | unit_flags::untranslated),
           .checksum = unit.checksum,
           .payload = std::move(unit.payload)});
    }
  }

  Runtime& runtime_;
  Listener& listener_;
  std::deque<std::pair<Position, Unit>> units_;
  /// Lets answer_units detect that the listener has destroyed this stage.
  Lifetime lifetime_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace

std::unique_ptr<Stage> create_untranslated_stage(Runtime& runtime, Stage::Listener& listener) {
  return std::make_unique<UntranslatedStage>(runtime, listener);
}

}  // namespace tracksplit
