#include "media/gateway/mpegts/program_selector.h"

#include <bitstream/mpeg/psi.h>

#include <algorithm>

#include "media/gateway/big_endian.h"
#include "media/gateway/mpegts/opus_header.h"

namespace tracksplit {
namespace {

/// biTStream's validators may read a length field's worth beyond a damaged section.
constexpr size_t section_buffer_size = 2 * (PSI_PRIVATE_MAX_SIZE + PSI_HEADER_SIZE) + 64;
constexpr char stuffing_byte = '\xff';
/// Later programs are ignored.
constexpr size_t max_program_count = 256;
constexpr uint8_t metadata_stream_type = 0x15;
constexpr uint8_t splice_stream_type = 0x86;

struct StreamKind {
  Source source;
  /// Empty if it is unsupported.
  std::optional<Codec> codec;
};

std::optional<StreamKind> identify_stream(uint8_t stream_type, ByteSpan descriptors) {
  constexpr uint8_t registration_tag = 5;
  constexpr StreamKind ac3{Source::audio, Codec::ac3};
  constexpr StreamKind dts{Source::audio, Codec::dts};
  static const std::map<uint8_t, StreamKind> by_type{{0x01, {Source::video, Codec::mpeg2_video}},
                                                     {0x02, {Source::video, Codec::mpeg2_video}},
                                                     {0x10, {Source::video, Codec::mpeg4_video}},
                                                     {0x1b, {Source::video, Codec::h264}},
                                                     {0x24, {Source::video, Codec::hevc}},
                                                     {0x33, {Source::video, std::nullopt}},
                                                     {0x03, {Source::audio, Codec::mpeg_audio}},
                                                     {0x04, {Source::audio, Codec::mpeg_audio}},
                                                     {0x0f, {Source::audio, Codec::aac}},
                                                     {0x11, {Source::audio, Codec::aac_latm}},
                                                     {0x81, ac3},
                                                     {0x82, dts},
                                                     {0x87, ac3}};
  // Private streams name their codec in a registration descriptor, or have one of DVB's descriptors.
  static const std::map<std::string_view, StreamKind> by_registration{
      {"AV01", {Source::video, std::nullopt}},
      {"Opus", {Source::audio, Codec::opus}},
      {"AC-3", ac3},
      {"EAC3", ac3},
      {"BSSD", {Source::audio, Codec::smpte_302m}}};
  static const std::map<uint8_t, StreamKind> by_tag{{0x6a, ac3}, {0x7a, ac3}, {0x7b, dts}};
  if (by_type.contains(stream_type)) return by_type.at(stream_type);
  for (BigEndianReader reader(descriptors, "descriptor"); !reader.empty();) {
    const uint8_t tag = reader.read_integer(1);
    const std::string_view identifier = as_text(reader.read_bytes(reader.read_integer(1))).substr(0, 4);
    if (by_tag.contains(tag)) return by_tag.at(tag);
    if (tag == registration_tag && by_registration.contains(identifier))
      return by_registration.at(identifier);
  }
  return std::nullopt;
}

struct ProgramMap {
  ProgramStreams streams;
  std::optional<uint8_t> unsupported_video_type;
  /// Of the audio stream.
  ByteSpan audio_descriptors;
  std::optional<uint16_t> id3_pid;
  std::optional<uint16_t> splice_pid;
};

ProgramMap read_program_map(uint8_t* section) {
  ProgramMap map;
  for (int index = 0; index <= UINT8_MAX; ++index) {
    const uint8_t* stream = pmt_get_es(section, index);
    if (stream == nullptr) break;
    const uint8_t type = pmtn_get_streamtype(stream);
    const ByteSpan descriptors(stream + PMT_ES_SIZE, pmtn_get_desclength(stream));
    if (type == metadata_stream_type && !map.id3_pid) map.id3_pid = pmtn_get_pid(stream);
    if (type == splice_stream_type && !map.splice_pid) map.splice_pid = pmtn_get_pid(stream);
    const auto kind = identify_stream(type, descriptors);
    if (!kind || map.streams[kind->source]) continue;
    if (!kind->codec) {
      map.unsupported_video_type = type;
      continue;
    }
    map.streams[kind->source] = {.pid = pmtn_get_pid(stream), .codec = *kind->codec};
    if (kind->source == Source::audio) map.audio_descriptors = descriptors;
  }
  return map;
}

}  // namespace

// Section 2.4.4.2 of ISO/IEC 13818-1: a packet may end one section and hold several more.
void ProgramSelector::add_payload(uint16_t pid, bool is_start, ByteSpan payload) {
  const size_t end_size = is_start ? std::min<size_t>(payload[0], payload.size() - 1) : payload.size();
  payload = payload.subspan(is_start ? 1 : 0);
  if (std::string& section = sections_.at(pid); !section.empty()) {
    section += as_text(payload.first(end_size));
    parse_sections(pid);
  }
  if (!is_start) return;
  sections_.at(pid) = as_text(payload.subspan(end_size));
  parse_sections(pid);
}

void ProgramSelector::parse_sections(uint16_t pid) {
  std::string& data = sections_.at(pid);
  while (!data.empty()) {
    if (data.front() == stuffing_byte) return data.clear();
    if (data.size() < PSI_HEADER_SIZE) return;
    const size_t size = PSI_HEADER_SIZE + psi_get_length(as_bytes(data).data());
    if (data.size() < size) return;
    std::array<uint8_t, section_buffer_size> section{};
    std::copy_n(data.begin(), size, section.begin());
    data.erase(0, size);
    if (pid == splice_pid_) {
      on_splice_section_(as_text(ByteSpan(section).first(size)));
      continue;
    }
    if (!psi_validate(section.data()) || !psi_get_current(section.data())) continue;
    pid == PAT_PID ? parse_program_association(section.data()) : parse_program_map(pid, section.data());
  }
}

void ProgramSelector::parse_program_association(uint8_t* section) {
  if (!pat_validate(section) || !psi_check_crc(section)) return;
  const uint8_t section_number = psi_get_section(section);
  const std::vector<Program> previous = programs_;
  std::erase_if(programs_, [&](const Program& program) {
    return program.section_number == section_number || program.section_number > psi_get_lastsection(section);
  });
  for (int index = 0; index <= UINT8_MAX && programs_.size() < max_program_count; ++index) {
    const uint8_t* entry = pat_get_program(section, index);
    if (entry == nullptr) break;
    // Program 0 is the network information table.
    if (patn_get_program(entry) == 0) continue;
    const auto known = std::ranges::find(previous, patn_get_program(entry), &Program::number);
    Program& program =
        programs_.emplace_back(known != previous.end() ? *known : Program{patn_get_program(entry)});
    program.map_pid = patn_get_pid(entry);
    program.section_number = section_number;
  }
  std::ranges::stable_sort(programs_, {}, &Program::section_number);

  std::erase_if(sections_, [&](const auto& item) {
    return item.first != PAT_PID && item.first != splice_pid_ &&
           std::ranges::count(programs_, item.first, &Program::map_pid) == 0;
  });
  for (const Program& program : programs_) sections_.try_emplace(program.map_pid);
  if (std::ranges::count(programs_, selected_number_, &Program::number) == 0) selected_number_.reset();
}

void ProgramSelector::parse_program_map(uint16_t pid, uint8_t* section) {
  if (!pmt_validate(section)) return;
  const auto program = std::ranges::find(programs_, pmt_get_program(section), &Program::number);
  if (program == programs_.end() || program->map_pid != pid ||
      selected_number_.value_or(program->number) != program->number)
    return;
  ProgramMap map = read_program_map(section);
  program->has_no_media = !map.streams.video && !map.streams.audio && !map.unsupported_video_type;
  if (program->has_no_media) return selected_number_.reset();
  // A filtered multiplex may list programs that it does not carry, so each is awaited for one repetition.
  const bool is_first = std::all_of(programs_.begin(), program, std::mem_fn(&Program::has_no_media));
  if (!selected_number_ && !is_first && !std::exchange(program->has_waited, true)) return;

  if (!map.streams.video && map.unsupported_video_type) {
    throw MediaError(fmt::format("unsupported video codec with stream type {:#04x}: expected H.264 or HEVC",
                                 *map.unsupported_video_type));
  }
  if (map.streams.audio && map.streams.audio->codec == Codec::opus)
    map.streams.audio->configuration = build_opus_header(map.audio_descriptors);
  selected_number_ = program->number;
  streams_ = std::move(map.streams);
  // Cues never take the PID of a table.
  const auto select_pid = [this](std::optional<uint16_t> cue_pid) {
    return cue_pid == PAT_PID || std::ranges::count(programs_, cue_pid, &Program::map_pid) != 0 ? std::nullopt
                                                                                                : cue_pid;
  };
  id3_pid_ = select_pid(map.id3_pid);
  splice_pid_ = select_pid(map.splice_pid);
  if (splice_pid_) sections_.try_emplace(*splice_pid_);
}

}  // namespace tracksplit
