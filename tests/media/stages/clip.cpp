#include "media/stages/clip.h"

extern "C" {
#include <libavformat/avformat.h>
}

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <fstream>

namespace tracksplit {
namespace {

std::string read_file(const std::filesystem::path& path) {
  std::ostringstream content;
  content << std::ifstream(path, std::ios::binary).rdbuf();
  return content.str();
}

std::string join_payloads(const std::vector<Unit>& units) {
  std::string stream;
  for (const Unit& unit : units) stream += unit.payload.as_text();
  return stream;
}

/// Gives the n-th unit the n-th smallest presentation time, as an ingest does.
void assign_timestamps(std::vector<Unit>& units) {
  std::vector<SourceTime> times(units.size());
  std::ranges::transform(units, times.begin(), &Unit::timestamp);
  std::ranges::sort(times);
  for (size_t index = 0; index < units.size(); ++index) {
    units[index].presentation_offset_us =
        static_cast<int32_t>((units[index].timestamp - times[index]).count());
    units[index].timestamp = times[index];
  }
}

void collect_results(StageHarness& harness, size_t result_count, std::vector<Unit>& output) {
  harness.stage->flush();
  ASSERT_TRUE(harness.wait_for_results(result_count)) << harness.failure.value_or("timeout");
  for (const StageResult& result : harness.results) {
    output.at(to_integer(result.position)).flags = result.flags;
    output.at(to_integer(result.position)).payload = result.payload;
  }
}

}  // namespace

ClipDirectory::ClipDirectory() {
  std::string pattern = testing::TempDir() + "clip-XXXXXX";
  TRACKSPLIT_CHECK(mkdtemp(pattern.data()) != nullptr);
  path_ = pattern;
}

ClipDirectory::~ClipDirectory() { std::filesystem::remove_all(path_); }

void ClipDirectory::write_file(const std::string& name, std::string_view content) const {
  std::ofstream(get_path(name), std::ios::binary) << content;
}

std::string ClipDirectory::run_ffmpeg(const std::string& arguments) const {
  const std::string command =
      fmt::format("cd '{}' && ffmpeg -nostdin -y -v error {} >stdout 2>stderr", path_.string(), arguments);
  EXPECT_EQ(std::system(command.c_str()), 0) << command;
  EXPECT_EQ(read_file(get_path("stderr")), "") << command;
  return read_file(get_path("stdout"));
}

std::vector<Unit> ClipDirectory::generate_units(const std::string& arguments) const {
  run_ffmpeg(arguments + " -threads 1 clip.ts");
  AVFormatContext* format = nullptr;
  TRACKSPLIT_CHECK(avformat_open_input(&format, get_path("clip.ts").c_str(), nullptr, nullptr) == 0);
  TRACKSPLIT_CHECK(avformat_find_stream_info(format, nullptr) >= 0);
  const auto to_microseconds = [&](int64_t time) {
    return av_rescale_q(time, format->streams[0]->time_base, {1, 1'000'000});
  };
  std::vector<Unit> units;
  AVPacket* packet = av_packet_alloc();
  for (; av_read_frame(format, packet) == 0; av_packet_unref(packet)) {
    units.push_back({.flags = (packet->flags & AV_PKT_FLAG_KEY) != 0 ? unit_flags::keyframe : uint8_t{0},
                     .timestamp = SourceTime(Duration(to_microseconds(packet->pts))),
                     .duration_us = static_cast<uint32_t>(to_microseconds(packet->duration)),
                     .payload = Bytes::copy_from(std::span(packet->data, packet->size))});
  }
  av_packet_free(&packet);
  avformat_close_input(&format);
  assign_timestamps(units);
  return units;
}

std::string ClipDirectory::convert_video(const std::vector<Unit>& units,
                                         const std::string& output_arguments) const {
  write_file("stream.h264", join_payloads(units));
  return run_ffmpeg("-threads 1 -f h264 -i stream.h264 -fps_mode passthrough " + output_arguments + " -");
}

std::vector<std::string> ClipDirectory::decode_video(const std::vector<Unit>& units, int width,
                                                     int height) const {
  const std::string pixels = convert_video(
      units, fmt::format("-vf setpts=N/TB,extractplanes=y -s {}x{} -f rawvideo", width, height));
  std::vector<std::string> pictures;
  for (size_t offset = 0; offset < pixels.size(); offset += pictures.back().size()) {
    pictures.push_back(pixels.substr(offset, width * height));
  }
  return pictures;
}

std::vector<float> ClipDirectory::decode_audio(const std::vector<Unit>& units) const {
  write_file("stream.aac", join_payloads(units));
  const std::string bytes = run_ffmpeg("-f aac -i stream.aac -ac 1 -f f32le -");
  std::vector<float> samples(bytes.size() / sizeof(float));
  std::ranges::copy(bytes, reinterpret_cast<char*>(samples.data()));
  return samples;
}

void append_session(std::vector<Unit>& units, const std::vector<Unit>& session) {
  const Duration offset = units.back().timestamp + 140ms - session.front().timestamp;
  // generate_units does not number its units.
  if (units.back().sequence == 0) units.back().sequence = units.size() - 1;
  for (uint64_t sequence = 0; const Unit& unit : session) {
    units.emplace_back(unit).timestamp += offset;
    units.back().sequence = sequence++;
  }
}

void process_units(const OfferLease& offer, const std::vector<Unit>& input, LeaseRange range,
                   std::vector<Unit>& output) {
  StageHarness harness(STAGE_PROGRAM_DIRECTORY, offer);
  for (size_t position = range.first; position < range.end; ++position) {
    Unit unit = input.at(position);
    if (position < range.first_live) unit.flags |= unit_flags::decode_only;
    harness.stage->submit(Position{position}, std::move(unit));
  }
  collect_results(harness, range.end - range.first_live, output);
  EXPECT_EQ(harness.decoded_count, range.first_live - range.first);
}

std::vector<Unit> process_units(const OfferLease& offer, const std::vector<Unit>& input) {
  std::vector<Unit> output = input;
  process_units(offer, input, {.end = input.size()}, output);
  return output;
}

std::vector<Unit> analyse_units(const std::filesystem::path& program_directory, OfferLease offer,
                                uint8_t lane_count, const std::vector<Unit>& input) {
  std::vector<Unit> annotations(input.size());
  for (uint8_t index = 0; index < lane_count; ++index) {
    offer.track.lane = Lane{index, lane_count};
    StageHarness harness(program_directory, offer);
    for (size_t position = 0; position < input.size(); ++position)
      harness.stage->submit(Position{position}, input[position]);
    collect_results(harness, (input.size() + lane_count - 1 - index) / lane_count, annotations);
  }
  return annotations;
}

std::vector<Unit> render_units(const std::vector<Unit>& input, const std::vector<Unit>& annotations,
                               const nlohmann::json& parameters) {
  OfferLease offer = make_stage_offer("render", Source::video, parameters);
  offer.track.analyser = 1;
  StageHarness harness(STAGE_PROGRAM_DIRECTORY, offer);
  std::vector<Unit> units = input;
  for (size_t position = 0; position < units.size(); ++position) {
    const Unit& annotation = annotations.at(position);
    if (annotation.has_flag(unit_flags::repeated))
      units[position].flags |= unit_flags::fallback | unit_flags::withheld;
    harness.stage->submit_annotated(Position{position}, units[position], annotation.payload);
  }
  collect_results(harness, units.size(), units);
  return units;
}

std::string get_failure_reason(const OfferLease& offer, const std::vector<Unit>& input,
                               const std::filesystem::path& program_directory) {
  StageHarness harness(program_directory, offer);
  for (size_t position = 0; position < input.size(); ++position)
    harness.stage->submit(Position{position}, input[position]);
  return harness.wait_for_failure();
}

}  // namespace tracksplit
