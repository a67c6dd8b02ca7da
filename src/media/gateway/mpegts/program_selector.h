#pragma once

#include <map>
#include <string>
#include <vector>

#include "media/gateway/media_frame.h"

namespace tracksplit {

struct StreamDescription {
  uint16_t pid = 0;
  Codec codec = Codec::h264;
  Bytes configuration;

  bool operator==(const StreamDescription&) const = default;
};

using ProgramStreams = PerSource<std::optional<StreamDescription>>;

/// Reads the tables of a transport stream, and selects the first video and the first audio stream of the
/// first program that has either. It keeps that program for as long as the tables list it.
class ProgramSelector {
 public:
  using SectionHandler = std::function<void(std::string_view section)>;

  /// `on_splice_section` gets the sections of the program's first SCTE-35 stream.
  explicit ProgramSelector(SectionHandler on_splice_section)
      : on_splice_section_(std::move(on_splice_section)) {}

  bool is_table_pid(uint16_t pid) const { return sections_.contains(pid); }
  /// `payload` is not empty, and belongs to a packet of a table's PID. Throws MediaError if the selected
  /// program has only video of an unsupported codec.
  void add_payload(uint16_t pid, bool is_start, ByteSpan payload);
  const ProgramStreams& get_streams() const { return streams_; }
  /// Of the program's first stream of timed metadata.
  std::optional<uint16_t> get_id3_pid() const { return id3_pid_; }

 private:
  struct Program {
    uint16_t number = 0;
    uint16_t map_pid = 0;
    /// Of the program association table.
    uint8_t section_number = 0;
    /// Its map table has been read, and lists neither video nor audio.
    bool has_no_media = false;
    /// Its map table has been read while that of an earlier program was missing.
    bool has_waited = false;
  };

  /// Parses and removes the complete sections of `pid`.
  void parse_sections(uint16_t pid);
  void parse_program_association(uint8_t* section);
  void parse_program_map(uint16_t pid, uint8_t* section);

  SectionHandler on_splice_section_;
  /// The incomplete section of each table's PID.
  std::map<uint16_t, std::string> sections_{{0, ""}};
  /// In the order of the program association table.
  std::vector<Program> programs_;
  std::optional<uint16_t> selected_number_;
  ProgramStreams streams_;
  std::optional<uint16_t> id3_pid_;
  std::optional<uint16_t> splice_pid_;
};

}  // namespace tracksplit
