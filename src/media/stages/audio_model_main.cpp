// tracksplit-audio-model COMMAND...: serves an audio track by passing its samples and sentences to a model
// program.

#include <fmt/format.h>

#include "media/stages/audio_model.h"
#include "media/stages/model_process.h"

namespace tracksplit {
namespace {

constexpr int max_delay_block_count = 8;
constexpr float full_scale = 32768;

class ProgramModel final : public AudioModel {
 public:
  ProgramModel(StageStart& start, ModelProcess& program) : program_(program) {
    program_.write_line({{"version", ModelProcess::protocol_version},
                         {"language", start.language},
                         {"parameters", start.parameters.take_object("model", nlohmann::json::object())}});
    StageParameters declaration(read_object());
    const std::string mode = declaration.take_choice("mode", {"annotate", "speak", "filter"});
    traits_.changes_audio = mode != "annotate";
    traits_.replaces_audio = mode == "filter";
    if (traits_.replaces_audio) {
      traits_.delay_block_count = declaration.take_integer("delay_block_count", 0, 0, max_delay_block_count);
    } else {
      sample_rate_ =
          declaration.take_integer("sample_rate", 16'000, min_speech_sample_rate, max_speech_sample_rate);
    }
    declaration.reject_unused_keys();
  }

  Traits get_traits() const override { return traits_; }
  SourceTime get_replay_time() const override { return replay_time_; }

  void handle_restart(SourceTime timestamp) override { restart_time_ = timestamp; }

  void process_block(AudioBlock& block, SourceTime timestamp, std::vector<Sentence>& sentences) override {
    const SourceTime pending_input_time = std::min(replay_time_, timestamp);
    const int64_t timestamp_us = timestamp.time_since_epoch().count();
    write_block(block, timestamp_us, std::exchange(sentences, {}));
    nlohmann::json answer = read_object();
    // After one surplus line, every block would get the samples of an earlier one.
    if (answer["timestamp_us"] != timestamp_us) {
      throw std::runtime_error(
          fmt::format("the model answered timestamp_us={} instead of expected_timestamp_us={}",
                      answer["timestamp_us"].dump(), timestamp_us));
    }
    const nlohmann::json& replay_from = answer["replay_from_us"];
    if (!replay_from.is_null() && !replay_from.is_number_integer())
      throw std::runtime_error(fmt::format("replay_from_us={} is not an integer", replay_from.dump()));
    replay_time_ = replay_from.is_null() ? no_replay : SourceTime(Duration(replay_from.get<int64_t>()));
    if (traits_.replaces_audio) read_block(block);
    for (const nlohmann::json& object : answer["sentences"]) {
      Sentence sentence = parse_sentence(object, timestamp);
      if (object.contains("speech")) sentence.speech = read_speech(object["speech"]);
      // A model need not know of restarts: its times show which session a sentence belongs to.
      if (restart_time_ <= (object.contains("end_us") ? sentence.end : pending_input_time))
        sentences.push_back(std::move(sentence));
    }
  }

 private:
  void write_block(const AudioBlock& block, int64_t timestamp_us, const std::vector<Sentence>& sentences) {
    const int sample_rate = traits_.replaces_audio ? block.sample_rate : sample_rate_;
    const int channel_count = traits_.replaces_audio ? static_cast<int>(block.channels.size()) : 1;
    const std::vector<int16_t> samples = resampler_.convert_block(block, sample_rate, channel_count);
    nlohmann::json objects = nlohmann::json::array();
    for (const Sentence& sentence : sentences) objects.push_back(format_sentence(sentence));
    program_.write_line({{"timestamp_us", timestamp_us},
                         {"is_restart", SourceTime(Duration(timestamp_us)) == restart_time_},
                         {"sample_rate", sample_rate},
                         {"channel_count", channel_count},
                         {"sample_count", samples.size() / channel_count},
                         {"sentences", std::move(objects)}});
    program_.write_bytes(
        {reinterpret_cast<const uint8_t*>(samples.data()), samples.size() * sizeof(int16_t)});
  }

  nlohmann::json read_object() {
    const std::string line = program_.read_line();
    nlohmann::json object = nlohmann::json::parse(line, nullptr, false);
    if (object.is_object()) return object;
    throw std::runtime_error(
        fmt::format("the model answered {:?}, which is no JSON object", line.substr(0, 80)));
  }

  std::vector<int16_t> read_samples(size_t count) {
    const std::string bytes = program_.read_bytes(count * sizeof(int16_t));
    std::vector<int16_t> samples(count);
    std::ranges::copy(bytes, reinterpret_cast<char*>(samples.data()));
    return samples;
  }

  void read_block(AudioBlock& block) {
    const size_t channel_count = block.channels.size();
    const std::vector<int16_t> samples = read_samples(channel_count * samples_per_packet);
    for (size_t index = 0; index < samples.size(); ++index)
      block.channels[index % channel_count][index / channel_count] = samples[index] / full_scale;
  }

  Speech read_speech(const nlohmann::json& description) {
    if (!traits_.changes_audio) throw std::runtime_error("a model with mode=annotate cannot send speech");
    if (!description.contains("sample_rate") || !description.contains("sample_count"))
      throw std::runtime_error("the speech of a sentence needs sample_rate and sample_count");
    StageParameters fields(description);
    const int sample_rate =
        fields.take_integer("sample_rate", 0, min_speech_sample_rate, max_speech_sample_rate);
    return {sample_rate,
            read_samples(fields.take_integer("sample_count", 0, 0, max_speech_duration_s * sample_rate))};
  }

  ModelProcess& program_;
  Traits traits_;
  /// Of the mono samples that the other modes get.
  int sample_rate_ = 0;
  SourceTime replay_time_ = no_replay;
  SourceTime restart_time_ = SourceTime::min();
  Resampler resampler_;
};

}  // namespace
}  // namespace tracksplit

int main(int argument_count, char** arguments) {
  using namespace tracksplit;
  if (argument_count < 2 || arguments[1][0] == '-') {
    fputs(
        "Usage: tracksplit-audio-model COMMAND [ARGUMENT...]\nRuns a model as an audio stage; see "
        "docs/integrating/custom-stages.md.\n",
        stderr);
    return EXIT_FAILURE;
  }
  ModelProcess program(&arguments[1]);
  return run_audio_model([&](StageStart& start) { return std::make_unique<ProgramModel>(start, program); });
}
