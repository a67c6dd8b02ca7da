#pragma once

#include <xnnpack.h>

#include <memory>
#include <opencv2/core.hpp>
#include <vector>

namespace tracksplit {

/// The levels of a model's feature pyramid that take part. The coarsest one has the widest receptive field.
enum class PyramidLevels : uint8_t { all, without_coarsest };

/// Runs a fully convolutional TensorFlow Lite model with XNNPACK, on the calling thread, at any input size.
class NeuralNetwork {
 public:
  /// `model_file` is the content of a trusted file. Throws std::runtime_error if it has an unsupported
  /// operator.
  NeuralNetwork(const uint8_t* model_file, cv::Size input_size, PyramidLevels levels);

  /// Returns the matrix of floats that run_inference reads.
  const cv::Mat& get_input() const { return input_; }
  /// Returns the model's outputs, before their final reshaping. The next call overwrites them.
  const std::vector<cv::Mat>& run_inference();

 private:
  cv::Mat input_;
  std::vector<cv::Mat> outputs_;
  std::unique_ptr<xnn_runtime, decltype(&xnn_delete_runtime)> runtime_{nullptr, xnn_delete_runtime};
};

}  // namespace tracksplit
