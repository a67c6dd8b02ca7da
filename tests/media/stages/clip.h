#pragma once

// Generates and inspects clips with the ffmpeg program, which shares no code with the stages but the codecs.

#include <filesystem>

#include "adapters/stage/stage_harness.h"

namespace tracksplit {

/// A temporary directory in which ffmpeg runs.
class ClipDirectory {
 public:
  ClipDirectory();
  ClipDirectory(const ClipDirectory&) = delete;
  ClipDirectory& operator=(const ClipDirectory&) = delete;
  ~ClipDirectory();

  std::filesystem::path get_path(const std::string& name) const { return path_ / name; }
  void write_file(const std::string& name, std::string_view content) const;
  /// Returns ffmpeg's standard output. Fails the test if ffmpeg reports any error.
  std::string run_ffmpeg(const std::string& arguments) const;
  /// Returns the units of the single stream that ffmpeg produces with `arguments`.
  std::vector<Unit> generate_units(const std::string& arguments) const;
  /// Returns the luma of each picture, in presentation order.
  std::vector<std::string> decode_video(const std::vector<Unit>& units, int width, int height) const;
  /// Returns what ffmpeg writes for `units` as H.264 with `output_arguments`.
  std::string convert_video(const std::vector<Unit>& units, const std::string& output_arguments) const;
  /// Returns mono samples.
  std::vector<float> decode_audio(const std::vector<Unit>& units) const;

 private:
  std::filesystem::path path_;
};

/// Appends the units of another publisher session as a leader does: with their own sequence numbers, and
/// shortly after the last unit, however late they have started.
void append_session(std::vector<Unit>& units, const std::vector<Unit>& session);

/// The positions of one lease: decode-only from `first`, live from `first_live`, up to `end`.
struct LeaseRange {
  size_t first = 0;
  size_t first_live = 0;
  size_t end = 0;
};

/// Runs one lease of `offer` and replaces the live units of `range` in `output` by their results.
void process_units(const OfferLease& offer, const std::vector<Unit>& input, LeaseRange range,
                   std::vector<Unit>& output);
/// Returns the results of one lease over all of `input`.
std::vector<Unit> process_units(const OfferLease& offer, const std::vector<Unit>& input);
/// Returns the answers that `lane_count` lanes of an analyser give for `input`.
std::vector<Unit> analyse_units(const std::filesystem::path& program_directory, OfferLease offer,
                                uint8_t lane_count, const std::vector<Unit>& input);
/// Returns the results of the bundled renderer in a private chain.
std::vector<Unit> render_units(const std::vector<Unit>& input, const std::vector<Unit>& annotations,
                               const nlohmann::json& parameters = {{"max_kbps", 5000}});
/// Returns the reason for which a lease over `input` fails.
std::string get_failure_reason(const OfferLease& offer, const std::vector<Unit>& input,
                               const std::filesystem::path& program_directory = STAGE_PROGRAM_DIRECTORY);

}  // namespace tracksplit
