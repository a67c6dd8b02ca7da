#pragma once

#include <complex>
#include <numbers>

#include "media/stages/ffmpeg.h"

extern "C" {
#include <libavutil/tx.h>
}

namespace tracksplit {

/// An unscaled discrete Fourier transform of `size` points.
template <size_t size>
class FourierTransform {
 public:
  struct alignas(64) Points : std::array<std::complex<float>, size> {};
  enum class Direction : uint8_t { forward, inverse };

  explicit FourierTransform(Direction direction = Direction::forward) {
    AVTXContext* context = nullptr;
    const float scale = 1;
    check_ffmpeg_call(av_tx_init(&context, &function_, AV_TX_FLOAT_FFT,
                                 direction == Direction::inverse ? 1 : 0, size, &scale, 0),
                      "create a Fourier transform");
    context_.reset(context);
  }

  void transform_points(Points& points) const {
    Points input = points;
    function_(context_.get(), points.data(), input.data(), sizeof input[0]);
  }

  /// Returns the first half-period of a sine, as a window function.
  static const std::array<float, size>& get_sine_window() {
    static const auto window = [] {
      std::array<float, size> weights;
      for (size_t index = 0; index < size; ++index)
        weights[index] = static_cast<float>(std::sin(std::numbers::pi * (index + 0.5) / size));
      return weights;
    }();
    return window;
  }

 private:
  std::unique_ptr<AVTXContext, void (*)(AVTXContext*)> context_{
      nullptr, [](AVTXContext* context) { av_tx_uninit(&context); }};
  av_tx_fn function_ = nullptr;
};

}  // namespace tracksplit
