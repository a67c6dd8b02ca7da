#include "media/stages/neural_network.h"

#include <fmt/format.h>
#include <tflite_model_generated.h>

#include <array>
#include <deque>
#include <map>
#include <optional>
#include <set>

namespace tracksplit {
namespace {

using tflite::OperatorKind;

constexpr float infinity = std::numeric_limits<float>::infinity();

void check_xnnpack_call(xnn_status status, const char* operation) {
  if (status != xnn_status_success)
    throw std::runtime_error(fmt::format("cannot {}: xnn_status={}", operation, static_cast<int>(status)));
}

/// Translates the operators of a model into an XNNPACK subgraph, and derives each tensor's size from the
/// input's.
class SubgraphBuilder {
 public:
  struct FeatureMap {
    cv::Size size;
    int channel_count = 0;
    uint32_t id = XNN_INVALID_VALUE_ID;
  };

  SubgraphBuilder(const tflite::Model& model, cv::Size input_size, PyramidLevels levels)
      : model_(model), graph_(*model.graphs()->Get(0)) {
    check_xnnpack_call(xnn_initialize(nullptr), "initialize XNNPACK");
    xnn_subgraph_t subgraph = nullptr;
    check_xnnpack_call(xnn_create_subgraph(1 + graph_.outputs()->size(), 0, &subgraph), "create a subgraph");
    subgraph_.reset(subgraph);
    for (const tflite::Operator* node : *graph_.operators()) {
      for (const int tensor : *node->inputs()) consumers_[tensor].push_back(get_kind(*node));
      if (levels == PyramidLevels::without_coarsest && !omitted_tensor_ &&
          get_kind(*node) == OperatorKind::resize_bilinear)
        omitted_tensor_ = node->outputs()->Get(0);
    }
    const int input = graph_.inputs()->Get(0);
    define_feature_map(input, input_size, XNN_VALUE_FLAG_EXTERNAL_INPUT);
    for (const tflite::Operator* node : list_needed_operators()) add_operator(*node);
  }

  xnn_subgraph_t get_subgraph() const { return subgraph_.get(); }

  /// Returns the input, and then the outputs.
  std::vector<FeatureMap> get_external_maps() const {
    std::vector<FeatureMap> maps{maps_.at(graph_.inputs()->Get(0))};
    for (const int tensor : *graph_.outputs()) maps.push_back(maps_.at(tensor));
    return maps;
  }

 private:
  OperatorKind get_kind(const tflite::Operator& node) const {
    return model_.operator_codes()->Get(node.code_index())->kind();
  }
  const flatbuffers::Vector<int>& get_shape(int tensor) const {
    return *graph_.tensors()->Get(tensor)->shape();
  }
  bool is_consumed_only_by(int tensor, OperatorKind kind) const {
    return consumers_.at(tensor) == std::vector{kind};
  }

  /// Returns the operators that the outputs depend on, other than through `omitted_tensor_`.
  std::deque<const tflite::Operator*> list_needed_operators() const {
    std::set<int> needed_tensors(graph_.outputs()->begin(), graph_.outputs()->end());
    std::deque<const tflite::Operator*> nodes;
    for (size_t index = graph_.operators()->size(); index-- > 0;) {
      const tflite::Operator* node = graph_.operators()->Get(index);
      const int output = node->outputs()->Get(0);
      if (!needed_tensors.contains(output) || output == omitted_tensor_) continue;
      needed_tensors.insert(node->inputs()->begin(), node->inputs()->end());
      nodes.push_front(node);
    }
    return nodes;
  }

  /// Returns an aligned copy of a constant tensor, as one row of elements of `type`.
  cv::Mat read_constant(int tensor, int type) const {
    const auto& bytes = *model_.buffers()->Get(graph_.tensors()->Get(tensor)->buffer_index())->data();
    cv::Mat values(1, static_cast<int>(bytes.size()) / CV_ELEM_SIZE(type), type);
    std::memcpy(values.data, bytes.data(), bytes.size());
    return values;
  }

  uint32_t define_tensor(const std::vector<size_t>& shape, const void* data, uint32_t flags) {
    uint32_t id = 0;
    check_xnnpack_call(
        xnn_define_tensor_value(get_subgraph(), xnn_datatype_fp32, shape.size(), shape.data(), data,
                                flags == 0 ? XNN_INVALID_VALUE_ID : external_count_++, flags, &id),
        "define a tensor");
    return id;
  }

  uint32_t define_feature_map(int tensor, cv::Size size, uint32_t flags) {
    const std::array shape{1, size.height, size.width, get_shape(tensor)[3]};
    const uint32_t id = define_tensor({shape.begin(), shape.end()}, nullptr, flags);
    maps_[tensor] = {.size = size, .channel_count = shape.back(), .id = id};
    return id;
  }

  uint32_t define_output(const tflite::Operator& node, cv::Size size) {
    const int tensor = node.outputs()->Get(0);
    return define_feature_map(
        tensor, size,
        is_consumed_only_by(tensor, OperatorKind::reshape) ? XNN_VALUE_FLAG_EXTERNAL_OUTPUT : 0);
  }

  /// A ReLU is part of the operator before it, which saves a pass over the tensor.
  float get_output_minimum(const tflite::Operator& node) const {
    return is_consumed_only_by(node.outputs()->Get(0), OperatorKind::relu) ? 0 : -infinity;
  }

  void add_operator(const tflite::Operator& node) {
    const OperatorKind kind = get_kind(node);
    const int input = node.inputs()->Get(0);
    switch (kind) {
      case OperatorKind::dequantize:
        return add_weights(node);
      case OperatorKind::convolution:
      case OperatorKind::depthwise_convolution:
        return add_convolution(node);
      case OperatorKind::add:
        return add_sum(node);
      case OperatorKind::max_pooling:
        return add_max_pooling(node);
      case OperatorKind::pad:
        return add_padding(node);
      case OperatorKind::resize_bilinear:
        return add_resize(node);
      case OperatorKind::relu:
      case OperatorKind::reshape:
        if (!is_consumed_only_by(input, kind)) break;
        maps_[node.outputs()->Get(0)] = maps_.at(input);
        return;
    }
    throw std::runtime_error(
        fmt::format("the model has unsupported operator_code={}", static_cast<int>(kind)));
  }

  void add_weights(const tflite::Operator& node) {
    const int input = node.inputs()->Get(0);
    read_constant(input, CV_16F).convertTo(weights_.emplace_back(), CV_32F);
    weight_ids_[node.outputs()->Get(0)] =
        define_tensor({get_shape(input).begin(), get_shape(input).end()}, weights_.back().data, 0);
  }

  void add_convolution(const tflite::Operator& node) {
    const auto& options = *static_cast<const tflite::ConvolutionOptions*>(node.options());
    const FeatureMap input = maps_.at(node.inputs()->Get(0));
    const auto& filter_shape = get_shape(node.inputs()->Get(1));
    const cv::Size kernel(filter_shape[2], filter_shape[1]);
    const cv::Size stride(options.column_stride(), options.row_stride());
    cv::Size padding;
    if (options.padding() == tflite::Padding::same) {
      padding = {std::max(kernel.width - 1 - (input.size.width - 1) % stride.width, 0),
                 std::max(kernel.height - 1 - (input.size.height - 1) % stride.height, 0)};
    }
    const cv::Size before = padding / 2;
    const cv::Size after = padding - before;
    const cv::Size span = input.size + padding - kernel;
    const uint32_t output =
        define_output(node, {span.width / stride.width + 1, span.height / stride.height + 1});
    const uint32_t filter = weight_ids_.at(node.inputs()->Get(1));
    const uint32_t bias = weight_ids_.at(node.inputs()->Get(2));
    const auto define_node = [&](auto define, auto... channel_arguments) {
      check_xnnpack_call(
          define(get_subgraph(), before.height, after.width, after.height, before.width, kernel.height,
                 kernel.width, stride.height, stride.width, 1, 1, channel_arguments...,
                 get_output_minimum(node), infinity, input.id, filter, bias, output, 0),
          "define a convolution");
    };
    if (get_kind(node) == OperatorKind::convolution) {
      define_node(xnn_define_convolution_2d, 1, input.channel_count, filter_shape[0]);
    } else {
      define_node(xnn_define_depthwise_convolution_2d, filter_shape[3] / input.channel_count,
                  input.channel_count);
    }
  }

  void add_sum(const tflite::Operator& node) {
    const int left = node.inputs()->Get(0);
    const int right = node.inputs()->Get(1);
    if (left == omitted_tensor_ || right == omitted_tensor_) {
      maps_[node.outputs()->Get(0)] = maps_.at(left == omitted_tensor_ ? right : left);
      return;
    }
    check_xnnpack_call(xnn_define_add2(get_subgraph(), get_output_minimum(node), infinity, maps_.at(left).id,
                                       maps_.at(right).id, define_output(node, maps_.at(left).size), 0),
                       "define a sum");
  }

  void add_max_pooling(const tflite::Operator& node) {
    const tflite::PoolingOptions& options = *node.options_as_pooling();
    const FeatureMap input = maps_.at(node.inputs()->Get(0));
    const cv::Size size((input.size.width - options.width()) / options.column_stride() + 1,
                        (input.size.height - options.height()) / options.row_stride() + 1);
    check_xnnpack_call(
        xnn_define_max_pooling_2d(get_subgraph(), 0, 0, 0, 0, options.height(), options.width(),
                                  options.row_stride(), options.column_stride(), 1, 1,
                                  get_output_minimum(node), infinity, input.id, define_output(node, size), 0),
        "define a pooling");
  }

  void add_padding(const tflite::Operator& node) {
    const FeatureMap input = maps_.at(node.inputs()->Get(0));
    const cv::Mat_<int> amounts = read_constant(node.inputs()->Get(1), CV_32S);
    std::array<size_t, 4> before{};
    std::array<size_t, 4> after{};
    for (int axis = 0; axis < std::ssize(before); ++axis) {
      before[axis] = amounts(2 * axis);
      after[axis] = amounts(2 * axis + 1);
    }
    const cv::Size size = input.size + cv::Size(before[2] + after[2], before[1] + after[1]);
    check_xnnpack_call(xnn_define_static_constant_pad(get_subgraph(), before.data(), after.data(), 0,
                                                      input.id, define_output(node, size), 0),
                       "define a padding");
  }

  void add_resize(const tflite::Operator& node) {
    const int input = node.inputs()->Get(0);
    const cv::Size size = maps_.at(input).size * (get_shape(node.outputs()->Get(0))[1] / get_shape(input)[1]);
    check_xnnpack_call(xnn_define_static_resize_bilinear_2d(get_subgraph(), size.height, size.width,
                                                            maps_.at(input).id, define_output(node, size), 0),
                       "define a resize");
  }

  const tflite::Model& model_;
  const tflite::Graph& graph_;
  std::unique_ptr<xnn_subgraph, decltype(&xnn_delete_subgraph)> subgraph_{nullptr, xnn_delete_subgraph};
  uint32_t external_count_ = 0;
  /// The enlarged coarsest level, if it counts as zero.
  std::optional<int> omitted_tensor_;
  /// These three are by the model's tensor index.
  std::map<int, std::vector<OperatorKind>> consumers_;
  std::map<int, FeatureMap> maps_;
  std::map<int, uint32_t> weight_ids_;
  /// A runtime packs its own copy.
  std::vector<cv::Mat> weights_;
};

}  // namespace

NeuralNetwork::NeuralNetwork(const uint8_t* model_file, cv::Size input_size, PyramidLevels levels) {
  const SubgraphBuilder builder(*tflite::GetModel(model_file), input_size, levels);
  xnn_runtime_t runtime = nullptr;
  check_xnnpack_call(xnn_create_runtime(builder.get_subgraph(), &runtime), "create a runtime");
  runtime_.reset(runtime);

  std::vector<xnn_external_value> values;
  for (const auto& map : builder.get_external_maps()) {
    cv::Mat& matrix = values.empty() ? input_ : outputs_.emplace_back();
    // The extra row is for XNN_EXTRA_BYTES, which a kernel may read beyond a tensor.
    matrix = cv::Mat::zeros(map.size.height + 1, map.size.width, CV_32FC(map.channel_count));
    matrix.pop_back();
    values.push_back({.id = map.id, .data = matrix.data});
  }
  check_xnnpack_call(xnn_setup_runtime(runtime, values.size(), values.data()), "set up a runtime");
}

const std::vector<cv::Mat>& NeuralNetwork::run_inference() {
  check_xnnpack_call(xnn_invoke_runtime(runtime_.get()), "run the network");
  return outputs_;
}

}  // namespace tracksplit
