#include <fcntl.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <cmath>
#include <cstring>
#include <fstream>
#include <numeric>

#include "adapters/stage/stage_check.h"
#include "channel/merge/silence.h"
#include "media/stages/clip.h"
#include "media/stages/sentences.h"
#include "media/stages/transcript.h"

namespace tracksplit {
namespace {

using testing::HasSubstr;

constexpr size_t packet_sample_count = 1024;

/// The stage waits for its model however busy the machine is.
OfferLease make_waiting_offer(const std::string& kind) {
  return make_stage_offer(kind, Source::audio, {{"max_lag_ms", 120'000}});
}

/// A rising tone in bursts: it has one best alignment with a copy of itself.
std::vector<Unit> generate_chirps(const ClipDirectory& clips, int sample_rate, int channel_count) {
  return clips.generate_units(fmt::format(
      "-f lavfi -i 'aevalsrc=0.5*sin(2*PI*(300+300*t)*t)*gt(mod(t\\,0.25)\\,0.15):s={}:d=3' -ac {} -c:a aac",
      sample_rate, channel_count));
}

/// One sentence, then enough silence for the recognizer's queue to force its text out before the last unit.
std::vector<Unit> generate_speech(const ClipDirectory& clips) {
  return clips.generate_units(
      "-f lavfi -i \"flite=text='good morning and welcome to the show':voice=slt\" "
      "-af adelay=1000,apad=whole_dur=20 -ar 48000 -c:a aac");
}

double get_rms(std::span<const float> samples) {
  return std::sqrt(std::inner_product(samples.begin(), samples.end(), samples.begin(), 0.0) / samples.size());
}

/// Returns by how many samples `actual` lags `expected` in the 12 packets from `first_packet`.
int measure_lag(const std::vector<float>& expected, const std::vector<float>& actual, size_t first_packet) {
  const auto window = expected.begin() + first_packet * packet_sample_count;
  std::pair<double, int> best{0, INT_MAX};
  for (int lag = -2200; lag <= 2200; ++lag) {
    const auto shifted = actual.begin() + first_packet * packet_sample_count + lag;
    best = std::max(best, {std::inner_product(window, window + 12 * packet_sample_count, shifted, 0.0), lag});
  }
  return best.second;
}

class AudioAlignment : public testing::TestWithParam<std::tuple<std::string, int, int, int>> {};

TEST_P(AudioAlignment, ResultsSpliceWithRawPacketsAndOtherLeasesWithoutAShift) {
  const auto [kind, sample_rate, channel_count, suppression_db] = GetParam();
  const ClipDirectory clips;
  const std::vector<Unit> input = generate_chirps(clips, sample_rate, channel_count);
  const OfferLease offer = make_stage_offer(kind, Source::audio, {{"suppression_db", suppression_db}});
  std::vector<Unit> output = input;
  process_units(offer, input, {0, 0, 40}, output);
  process_units(offer, input, {36, 40, 70}, output);
  process_units(offer, input, {86, 90, input.size()}, output);

  const std::vector<float> expected = clips.decode_audio(input);
  const std::vector<float> actual = clips.decode_audio(output);
  ASSERT_EQ(actual.size(), expected.size());
  for (const size_t first_packet : {15, 42, 72, 92}) {
    EXPECT_EQ(measure_lag(expected, actual, first_packet), 0) << "first_packet=" << first_packet;
  }
  EXPECT_NE(output[105].payload, input[105].payload);
}

INSTANTIATE_TEST_SUITE_P(Formats, AudioAlignment,
                         testing::Values(std::tuple{"denoise", 48000, 2, 15},
                                         std::tuple{"denoise", 44100, 1, 15},
                                         std::tuple{"denoise", 48000, 6, 15},
                                         std::tuple{"translate", 44100, 2, 0},
                                         std::tuple{"translate", 48000, 2, 15}));

TEST(Denoise, SuppressesStationaryNoiseAndKeepsABeep) {
  const ClipDirectory clips;
  const std::vector<Unit> input = clips.generate_units(
      "-f lavfi -i 'aevalsrc=0.05*(random(0)-0.5)+0.5*sin(2*PI*1000*t)*between(t\\,4\\,4.1):s=48000:d=5' "
      "-c:a aac");
  const std::vector<float> before = clips.decode_audio(input);
  const std::vector<float> after =
      clips.decode_audio(process_units(make_stage_offer("denoise", Source::audio), input));
  EXPECT_LT(get_rms(std::span(after).subspan(3 * 48000, 24000)),
            get_rms(std::span(before).subspan(3 * 48000, 24000)) / 4);
  EXPECT_GT(get_rms(std::span(after).subspan(4 * 48000, 6000)),
            get_rms(std::span(before).subspan(4 * 48000, 6000)) * 0.8);
}

TEST(Denoise, KeepsTheLevelOfSustainedNotes) {
  const ClipDirectory clips;
  // Chords, a quiet note over hiss, a sawtooth bass, a note that starts after noise, and a dense chord.
  for (const char* signal :
       {"st(1,2*PI*t*pow(1.122,floor(t/4)));0.1*(sin(262*ld(1))+sin(330*ld(1))+sin(392*ld(1)))",
        "0.02*sin(2*PI*880*t)+0.01*(random(0)-0.5)", "0.3*(mod(82*t,1)-0.5)",
        "0.2*sin(2*PI*440*t)*gt(t,0.9)+0.05*(random(0)-0.5)",
        "0.1*(mod(130.8*t,1)+mod(164.8*t,1)+mod(196*t,1)+mod(246.9*t,1)-2)"}) {
    const std::vector<Unit> input =
        clips.generate_units(fmt::format("-f lavfi -i \"aevalsrc='{}':s=48000:d=10\" -c:a aac", signal));
    const std::vector<float> before = clips.decode_audio(input);
    const std::vector<float> after =
        clips.decode_audio(process_units(make_stage_offer("denoise", Source::audio), input));
    for (size_t second = 1; second < 10; ++second) {
      EXPECT_NEAR(get_rms(std::span(after).subspan(second * 48000, 48000)) /
                      get_rms(std::span(before).subspan(second * 48000, 48000)),
                  1, 0.1)
          << signal << " second=" << second;
    }
  }
}

TEST(Denoise, SuppressesNoiseAndHumDirectlyAfterSpeech) {
  const ClipDirectory clips;
  for (const char* noise : {"anoisesrc=a=0.02:seed=1", "anoisesrc=a=0.1:c=brown:seed=1",
                            "sine=100:r=48000,volume=0.2", "sine=60:r=48000,volume=0.2"}) {
    const std::vector<Unit> input =
        clips.generate_units(fmt::format("-f lavfi -i \"flite=text='good morning and welcome to the show "
                                         "where all of our lovely new things are on "
                                         "sale':voice=slt,aresample=48000,atrim=0:4,apad[speech];{}[noise];["
                                         "speech][noise]amix=normalize=0\" -t 6 -c:a aac",
                                         noise));
    const std::vector<float> before = clips.decode_audio(input);
    const std::vector<float> after =
        clips.decode_audio(process_units(make_stage_offer("denoise", Source::audio), input));
    EXPECT_LT(get_rms(std::span(after).subspan(5 * 48000, 24000)),
              get_rms(std::span(before).subspan(5 * 48000, 24000)) / 3)
        << noise;
  }
}

TEST(AudioStages, SilenceForAWithheldUnitDecodesInEveryChannelLayout) {
  const ClipDirectory clips;
  for (const std::string layout : {"mono", "stereo", "3.0", "4.0", "5.0", "5.1", "7.1"}) {
    std::vector<Unit> units = clips.generate_units(
        "-f lavfi -i sine=r=44100:d=0.2 -af aformat=channel_layouts=" + layout + " -c:a aac");
    for (Unit& unit : units) replace_with_silence(unit, MediaFormat::h264_aac);
    EXPECT_EQ(clips.decode_audio(units), std::vector<float>(units.size() * packet_sample_count)) << layout;
  }
}

TEST(AudioStages, KeepTheUpperBandAndTheStereoOfHighEfficiencyAac) {
  const ClipDirectory clips;
  const auto measure_rms = [&](const std::vector<Unit>& units, const std::string& filter) {
    std::string stream;
    for (const Unit& unit : units) stream += unit.payload.as_text();
    clips.write_file("measured.aac", stream);
    const std::string output =
        clips.run_ffmpeg("-i measured.aac -af 'aresample=48000," + filter + "' -f f32le -");
    std::vector<float> samples(output.size() / sizeof(float));
    std::memcpy(samples.data(), output.data(), output.size());
    return get_rms(samples);
  };
  const std::string upper_band = "pan=mono|c0=c0,firequalizer=gain=-99*lt(f\\,9000)";
  for (const auto& [kind, file_name] :
       {std::pair{"denoise", "he_aac_v1.aac"}, {"translate", "he_aac_v2.aac"}}) {
    SCOPED_TRACE(file_name);
    const std::vector<Unit> input =
        clips.generate_units(fmt::format("-i '{}/{}' -c copy", DATA_DIRECTORY, file_name));
    const std::vector<Unit> output = process_units(make_stage_offer(kind, Source::audio), input);
    EXPECT_NE(output[20].payload, input[20].payload);
    EXPECT_GT(measure_rms(input, upper_band), 0.01);
    EXPECT_NEAR(measure_rms(output, upper_band) / measure_rms(input, upper_band), 1, 0.2);
    EXPECT_LT(measure_rms(output, "pan=mono|c0=c1"), measure_rms(output, "pan=mono|c0=c0") / 5);
    EXPECT_EQ(measure_lag(clips.decode_audio(input), clips.decode_audio(output), 30), 0);
  }
}

TEST(Denoise, AnswersEveryUnitWhenThePublisherStallsAndStaysAligned) {
  const ClipDirectory clips;
  const std::vector<Unit> input = generate_chirps(clips, 48000, 1);
  StageHarness harness(STAGE_PROGRAM_DIRECTORY, make_stage_offer("denoise", Source::audio));
  std::vector<Unit> output = input;
  for (size_t position = 0; position < input.size(); ++position) {
    harness.stage->submit(Position{position}, input[position]);
    if (position == 30 || position + 1 == input.size()) {
      ASSERT_TRUE(harness.wait_for_results(position + 1));
    }
  }
  for (const StageResult& result : harness.results)
    output[to_integer(result.position)].payload = result.payload;
  EXPECT_EQ(measure_lag(clips.decode_audio(input), clips.decode_audio(output), 40), 0);
}

TEST(Denoise, SoundBeforeAGapIsNotPlayedAfterIt) {
  const ClipDirectory clips;
  const std::vector<Unit> clip = clips.generate_units(
      "-f lavfi -i 'aevalsrc=0.7*sin(2*PI*13000*t)*between(t\\,0.3\\,0.4):s=48000:d=2' -c:a aac");
  // From before the start of the tone to after its end.
  for (size_t gap_index = 14; gap_index < 22; ++gap_index) {
    std::vector<Unit> input = clip;
    input.erase(input.begin() + gap_index, input.begin() + 60);
    const std::vector<Unit> output = process_units(make_stage_offer("denoise", Source::audio), input);
    const std::vector<float> samples = clips.decode_audio({output.begin() + gap_index, output.end()});
    EXPECT_LT(get_rms(std::span(samples).first(packet_sample_count)), 0.001) << "gap_index=" << gap_index;
  }
}

TEST(Denoise, SurvivesDamagedPacketsAndAFormatChange) {
  const ClipDirectory clips;
  std::vector<Unit> input = generate_chirps(clips, 48000, 2);
  input[10].payload = Bytes::copy_from(std::string_view("not audio"));
  input[11].payload = input[11].payload.slice(0, 9);
  input[12].payload = {};
  const size_t first_count = input.size();
  for (const Unit& unit : generate_chirps(clips, 44100, 1)) input.push_back(unit);
  const std::vector<Unit> output = process_units(make_stage_offer("denoise", Source::audio), input);
  EXPECT_EQ(clips.decode_audio({output.begin(), output.begin() + first_count}).size(),
            first_count * packet_sample_count);
  const std::vector<float> expected = clips.decode_audio({input.begin() + first_count, input.end()});
  EXPECT_EQ(measure_lag(expected, clips.decode_audio({output.begin() + first_count, output.end()}), 40), 0);
}

/// Returns `input` with `transcript` in the unit at `index`.
std::vector<Unit> add_transcript(std::vector<Unit> input, size_t index, const Transcript& transcript) {
  input.at(index).payload = embed_transcript(input[index].payload, transcript).value();
  return input;
}

TEST(Transcribe, GivesCaptionsForSpeechAndLeavesTheAudioUnchanged) {
  const ClipDirectory clips;
  const std::vector<Unit> input = generate_speech(clips);
  const std::vector<Unit> transcribed = process_units(make_waiting_offer("transcribe"), input);
  EXPECT_TRUE(clips.decode_audio(transcribed) == clips.decode_audio(input));
  std::vector<std::string> lines;
  for (const Unit& unit : process_units(make_stage_offer("captions", Source::audio), transcribed)) {
    if (!unit.payload.empty()) lines.emplace_back(unit.payload.as_text());
  }
  ASSERT_THAT(lines, testing::SizeIs(testing::AllOf(testing::Ge(1), testing::Le(4))));
  EXPECT_THAT(lines.back(), HasSubstr("welcome"));
}

TEST(Transcribe, PrefersTheTermsOfItsGlossary) {
  const ClipDirectory clips;
  const std::vector<Unit> input = clips.generate_units(
      "-f lavfi -i \"flite=text='i put glow serum on my face every morning':voice=slt\" "
      "-af adelay=1000,apad=whole_dur=20 -ar 48000 -c:a aac");
  const OfferLease offer =
      make_stage_offer("transcribe", Source::audio,
                       {{"max_lag_ms", 120'000}, {"glossary", {"Qzx Pro", "GlowSerum 3", "Café", "X"}}});
  EXPECT_THAT(read_sentences(process_units(offer, input)),
              testing::Contains(testing::Field(&Sentence::text, HasSubstr("glow serum on my face"))));
}

TEST(Transcribe, GivesNoCaptionForSpeechBeforeAnEncodersRestart) {
  const ClipDirectory clips;
  std::vector<Unit> input = generate_speech(clips);
  // The encoder dies in the middle of the sentence, and sends silence 7 s later.
  const SourceTime stop_time = input[0].timestamp + 2500ms;
  std::erase_if(input, [&](const Unit& unit) {
    return unit.timestamp >= stop_time && unit.timestamp < stop_time + 7s;
  });
  for (const Unit& unit : generate_speech(clips)) input.emplace_back(unit).timestamp += 21s;
  const std::vector<Unit> transcribed = process_units(make_waiting_offer("transcribe"), input);
  std::vector<std::string> lines;
  for (const Unit& unit : process_units(make_stage_offer("captions", Source::audio), transcribed)) {
    if (unit.payload.empty() || unit.timestamp < stop_time) continue;
    EXPECT_GT(unit.timestamp, input[0].timestamp + 21s) << unit.payload.as_text();
    lines.emplace_back(unit.payload.as_text());
  }
  EXPECT_THAT(lines, testing::Contains(HasSubstr("welcome")));
}

TEST(Transcribe, GivesNoCaptionForSpeechBeforeARestartWhoseGapIsClosed) {
  const ClipDirectory clips;
  // The first session ends in the middle of its sentence, and the second one speaks at once.
  std::vector<Unit> input = generate_speech(clips);
  std::erase_if(input,
                [end = input[0].timestamp + 2500ms](const Unit& unit) { return unit.timestamp >= end; });
  const size_t restart_index = input.size();
  append_session(input, clips.generate_units("-f lavfi -i \"flite=text='thank you very much':voice=slt\" "
                                             "-af apad=whole_dur=20 -ar 48000 -c:a aac"));
  const std::vector<Unit> transcribed = process_units(make_waiting_offer("transcribe"), input);
  const std::vector<Unit> captions = process_units(make_stage_offer("captions", Source::audio), transcribed);
  std::string text;
  for (const Unit& unit : std::span(captions).subspan(restart_index)) text += unit.payload.as_text();
  EXPECT_THAT(text, HasSubstr("much"));
  EXPECT_THAT(text, testing::Not(testing::ContainsRegex("good|morning|welcome")));
}

TEST(Transcribe, KeepsAnsweringWhileTheRecognizerIsStalledAndThenSkipsAhead) {
  const ClipDirectory clips;
  // The recognizer stalls while it reads one file of its model, which is a pipe.
  const std::filesystem::path model_directory = "/usr/share/pocketsphinx/model/en-us";
  std::filesystem::create_directories(clips.get_path("model/en-us"));
  const std::filesystem::path pipe_path = clips.get_path("model/en-us/feat.params");
  ASSERT_EQ(mkfifo(pipe_path.c_str(), S_IRWXU), 0);
  for (const auto& entry : std::filesystem::recursive_directory_iterator(model_directory)) {
    const auto link_path = clips.get_path("model") / entry.path().lexically_relative(model_directory);
    if (!std::filesystem::exists(link_path)) std::filesystem::create_symlink(entry, link_path);
  }
  std::optional<UniqueDescriptor> pipe(std::in_place, open(pipe_path.c_str(), O_RDWR | O_CLOEXEC));

  StageHarness harness(
      STAGE_PROGRAM_DIRECTORY,
      make_stage_offer("transcribe", Source::audio, {{"model_directory", clips.get_path("model")}}));
  size_t position = 0;
  const auto submit_units = [&](const std::vector<Unit>& units) {
    for (const Unit& unit : units) harness.stage->submit(Position{position++}, unit);
    return harness.wait_for_results(position);
  };
  const auto has_recognized = [&](const std::string& word) {
    return std::ranges::any_of(harness.results, [&](const StageResult& result) {
      return extract_transcript(result.payload).value_or(Transcript{}).text.find(word) != std::string::npos;
    });
  };
  ASSERT_TRUE(submit_units(generate_speech(clips)));

  std::ofstream(pipe_path) << std::ifstream(model_directory / "en-us/feat.params").rdbuf();
  ASSERT_TRUE(harness.run_until([&] {
    int unread_size = 0;
    return ioctl(pipe->get(), FIONREAD, &unread_size) == 0 && unread_size == 0;
  }));
  pipe.reset();
  const std::vector<Unit> later_speech = clips.generate_units(
      "-f lavfi -i \"flite=text='thank you very much':voice=slt\" -af apad=whole_dur=3 -ar 48000 -c:a aac");
  for (int count = 0; count < 30 && !has_recognized("much"); ++count) ASSERT_TRUE(submit_units(later_speech));
  EXPECT_TRUE(has_recognized("much"));
  EXPECT_FALSE(has_recognized("welcome"));
  EXPECT_TRUE(has_recognized("[...]"));
}

TEST(StageCheck, NamesWhatWouldFailEveryLease) {
  EventLoop loop;
  ProgramLauncher launcher(loop, loop.get_poller(), {STAGE_PROGRAM_DIRECTORY});
  EXPECT_NO_THROW(check_stage_program(launcher, make_stage_offer("absent", Source::audio)));
  EXPECT_NO_THROW(check_stage_program(
      launcher, make_stage_offer("face_blur", Source::video, {{"overlay_text", "39,99 €"}})));
  const std::pair<OfferLease, std::string> cases[] = {
      {make_stage_offer("face_blur", Source::video, {{"overlay_image", "/absent"}}), "overlay_image=/absent"},
      {make_stage_offer("denoise", Source::audio, {{"strength", 1}}), "unknown parameter strength"},
      {make_stage_offer("transcribe", Source::audio, {{"model_directory", "/absent"}}),
       "model_directory=/absent"},
      {make_stage_offer("translate", Source::audio, R"({"translators": {"es": {"mode": "absent"}}})"_json),
       "mode=absent"}};
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { check_stage_program(launcher, test_case.first); },
                testing::ThrowsMessage<std::invalid_argument>(HasSubstr(test_case.second)));
  }
}

TEST(Transcript, KeepsItsLastWordsAndOnlyPrintableText) {
  const ClipDirectory clips;
  const Bytes packet = generate_chirps(clips, 48000, 2).at(10).payload;
  const auto round_trip = [&](const Transcript& transcript) {
    return extract_transcript(embed_transcript(packet, transcript).value());
  };
  EXPECT_EQ(round_trip({"a\n\xff b", true}), (Transcript{"a b", true}));
  EXPECT_EQ(round_trip({"first " + std::string(250, 'x')}), Transcript{std::string(250, 'x')});
  EXPECT_EQ(extract_transcript(packet), std::nullopt);
  EXPECT_FALSE(embed_transcript(packet.slice(0, 9), {"text"}));
}

TEST(Translate, SpeaksEachFinalTranscriptAndNoPartialOne) {
  const ClipDirectory clips;
  // A translation takes at most 8 s of audio, however fast the units arrive, and the self-test comes first.
  constexpr size_t window_packet_count = 500;
  std::vector<Unit> input = clips.generate_units("-f lavfi -i anullsrc=r=48000:cl=mono:d=43 -c:a aac");
  input = add_transcript(input, 0, {"good morning", false});
  input = add_transcript(input, 2 * window_packet_count, {"good [morning ^$ \\", true});
  input = add_transcript(input, 3 * window_packet_count, {"thank you", true});
  const std::vector<float> samples =
      clips.decode_audio(process_units(make_waiting_offer("translate"), input));
  for (size_t index = 0; index < 4; ++index) {
    constexpr size_t window_size = window_packet_count * packet_sample_count;
    EXPECT_EQ(get_rms(std::span(samples).subspan(index * window_size, window_size)) > 0.002, index >= 2)
        << index;
  }
}

TEST(AudioStages, NameTheCauseOfAFailure) {
  const ClipDirectory clips;
  const std::vector<Unit> input = generate_speech(clips);
  const auto get_reason = [&](const std::string& kind, const std::string& parameters) {
    return get_failure_reason(make_stage_offer(kind, Source::audio, nlohmann::json::parse(parameters)),
                              input);
  };
  EXPECT_THAT(get_reason("denoise", R"({"strength": 1})"), HasSubstr("unknown parameter strength"));
  EXPECT_THAT(get_reason("denoise", R"({"suppression_db": 0})"),
              HasSubstr("suppression_db=0 is not an integer from 1"));
  EXPECT_THAT(get_reason("face_blur", "{}"), HasSubstr("needs h264_aac video"));
  EXPECT_THAT(get_reason("transcribe", R"({"model_directory": "/absent"})"),
              HasSubstr("model_directory=/absent"));
  EXPECT_THAT(get_reason("translate", R"({"translators": {}})"), HasSubstr("no entry for language=es"));
  EXPECT_THAT(get_reason("translate", R"({"translators": {"es": {"mode": "absent"}}})"),
              HasSubstr("apertium mode=absent is not installed"));
  EXPECT_THAT(get_reason("translate", R"({"translators": {"es": {"mode": "eng-spa", "voice": "absent"}}})"),
              HasSubstr("voice=absent"));
  EXPECT_THAT(get_failure_reason(make_stage_offer("denoise", Source::audio), {Unit{}}),
              HasSubstr("not ADTS"));
}

}  // namespace
}  // namespace tracksplit
