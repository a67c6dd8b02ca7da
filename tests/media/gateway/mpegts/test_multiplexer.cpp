#include "media/gateway/mpegts/test_multiplexer.h"

#include <bitstream/mpeg/pes.h>
#include <bitstream/mpeg/psi.h>
#include <bitstream/mpeg/ts.h>

#include <algorithm>
#include <map>

#include "media/gateway/big_endian.h"

namespace tracksplit {
namespace {

using OtherProgram = MultiplexerOptions::OtherProgram;

constexpr size_t max_packet_payload_size = TS_SIZE - TS_HEADER_SIZE;
constexpr int map_pid = 0x1000;
constexpr int other_pid_offset = 0x100;
constexpr int null_pid = 0x1fff;
constexpr int table_interval = 10;

struct PesPacket {
  Source source;
  /// Of the frame that has its first byte.
  int64_t send_ticks;
  std::string bytes;
};

std::string encode_pes_packet(Source source, const ReferenceFrame* first_frame, std::string_view payload,
                              const MultiplexerOptions& options) {
  std::array<uint8_t, PES_HEADER_SIZE_PTSDTS> header{};
  pes_init(header.data());
  pes_set_streamid(header.data(),
                   source == Source::video ? PES_STREAM_ID_VIDEO_MPEG : PES_STREAM_ID_AUDIO_MPEG);
  pes_set_headerlength(header.data(), 0);
  if (first_frame != nullptr) {
    pes_set_pts(header.data(), first_frame->presentation_ticks);
    if (first_frame->decode_ticks != first_frame->presentation_ticks)
      pes_set_dts(header.data(), first_frame->decode_ticks);
  }
  const size_t header_size = PES_HEADER_SIZE_NOPTS + pes_get_headerlength(header.data());
  header[PES_HEADER_SIZE_NOPTS - 1] += options.pes_header_stuffing_size;
  if (source == Source::audio || options.has_video_length)
    pes_set_length(header.data(),
                   header_size - PES_HEADER_SIZE + options.pes_header_stuffing_size + payload.size());
  return std::string(as_text(ByteSpan(header).first(header_size)))
      .append(options.pes_header_stuffing_size, '\xff')
      .append(payload);
}

void append_pes_packets(std::vector<PesPacket>& packets, Source source,
                        const std::vector<ReferenceFrame>& frames, const MultiplexerOptions& options,
                        std::mt19937& random) {
  const MultiplexerOptions::Packing& packing = options.packing[source];
  std::string data;
  std::vector<size_t> offsets;
  for (const ReferenceFrame& frame : frames) {
    offsets.push_back(data.size());
    data += frame.payload;
  }
  offsets.insert(offsets.end(), 2, data.size());
  for (size_t start = 0, end = 0; start < data.size(); start = end) {
    const size_t next_index = std::ranges::lower_bound(offsets, start) - offsets.begin();
    const size_t current_index = next_index - (offsets[next_index] == start ? 0 : 1);
    end = start + (packing.is_aligned ? packing.max_payload_size : 1 + random() % packing.max_payload_size);
    end = std::min(end, packing.is_aligned      ? offsets[current_index + 1]
                        : packing.has_all_times ? offsets[next_index + 1]
                                                : data.size());
    const ReferenceFrame* first_frame = offsets[next_index] < end ? &frames[next_index] : nullptr;
    packets.push_back({source, frames[current_index].decode_ticks,
                       encode_pes_packet(source, first_frame, data.substr(start, end - start), options)});
  }
}

std::string encode_section(uint8_t table_id, int extension, const std::string& body, int number = 0,
                           int last_number = 0) {
  std::string section(1, static_cast<char>(table_id));
  append_big_endian(section, 0xb000 | (body.size() + 5 + PSI_CRC_SIZE), 2);
  append_big_endian(section, uint64_t{0xc10000} | uint64_t(extension) << 24 | number << 8 | last_number, 5);
  section.append(body).append(PSI_CRC_SIZE, '\0');
  psi_set_crc(reinterpret_cast<uint8_t*>(section.data()));
  return section;
}

std::string encode_program_map(int number, const std::vector<std::pair<uint8_t, int>>& streams,
                               size_t descriptor_size) {
  std::string descriptors;
  // Private descriptors without data.
  while (descriptors.size() < descriptor_size) append_big_endian(descriptors, 0xf000, 2);
  std::string body;
  append_big_endian(body, 0xfffff000 | descriptors.size(), 4);
  body += descriptors;
  for (const auto& [type, pid] : streams)
    append_big_endian(body, uint64_t{type} << 32 | 0xe000f000 | pid << 16, 5);
  return encode_section(PMT_TABLE_ID, number, body);
}

class PacketWriter {
 public:
  PacketWriter(const MultiplexerOptions& options, std::mt19937& random)
      : options_(options), random_(random) {}

  void write_pes_packet(int pid, std::string_view bytes) {
    for (bool is_start = true; !bytes.empty(); is_start = false) {
      const bool is_stuffed = options_.has_random_stuffing && random_() % 4 == 0;
      const std::string_view payload =
          bytes.substr(0, is_stuffed ? 1 + random_() % max_packet_payload_size : max_packet_payload_size);
      write_packet(pid, is_start, payload);
      if (is_stuffed) write_packet(null_pid, false, "null");
      bytes.remove_prefix(payload.size());
    }
  }

  void write_tables() {
    const OtherProgram other = options_.other_program;
    const int other_map_pid = map_pid + (options_.shares_map_pid ? 0 : 1);
    std::vector<std::string> entries(other == OtherProgram::none ? 1 : 2);
    append_big_endian(entries[0], 0x1e000 | map_pid, 4);
    if (other != OtherProgram::none) append_big_endian(entries[1], 0x2e000 | other_map_pid, 4);
    if (other > OtherProgram::later) std::swap(entries[0], entries[1]);
    entries.resize(2);
    write_sections(PAT_PID, options_.has_two_association_sections
                                ? std::vector{encode_section(PAT_TABLE_ID, 1, entries[0], 0, 1),
                                              encode_section(PAT_TABLE_ID, 1, entries[1], 1, 1)}
                                : std::vector{encode_section(PAT_TABLE_ID, 1, entries[0] + entries[1])});

    std::map<int, std::vector<std::string>> maps;
    const uint8_t other_type =
        other == OtherProgram::later ? options_.video_stream_type : PMT_STREAMTYPE_PRIVATE_PSI;
    if (other == OtherProgram::later || other == OtherProgram::earlier_without_media) {
      maps[other_map_pid].push_back(encode_program_map(
          2, {{other_type, reference_pids.video + other_pid_offset}}, options_.descriptor_size));
    }
    maps[map_pid].push_back(encode_program_map(1,
                                               {{options_.video_stream_type, reference_pids.video},
                                                {PMT_STREAMTYPE_AUDIO_ADTS, reference_pids.audio}},
                                               options_.descriptor_size));
    for (const auto& [pid, sections] : maps) write_sections(pid, sections);
  }

  std::string output;

 private:
  void write_sections(int pid, const std::vector<std::string>& sections) {
    std::string data;
    std::vector<size_t> offsets;
    for (const std::string& section : sections) {
      offsets.push_back(data.size());
      data += section;
    }
    constexpr size_t size = max_packet_payload_size - 1;
    for (size_t start = 0; start < data.size(); start += size) {
      const auto next = std::ranges::lower_bound(offsets, start);
      const bool is_start = next != offsets.end() && *next < start + size;
      write_packet(pid, is_start,
                   std::string(is_start ? 1 : 0, static_cast<char>(is_start ? *next - start : 0)) +
                       data.substr(start, size));
    }
  }

  void write_packet(int pid, bool is_start, std::string_view payload) {
    std::array<uint8_t, TS_SIZE> packet{};
    ts_init(packet.data());
    ts_set_pid(packet.data(), pid);
    ts_set_payload(packet.data());
    ts_set_cc(packet.data(), counters_[pid]++);
    if (is_start) ts_set_unitstart(packet.data());
    if (payload.size() < max_packet_payload_size)
      ts_set_adaptation(packet.data(), max_packet_payload_size - payload.size() - 1);
    std::ranges::copy(payload, packet.end() - payload.size());
    output += as_text(packet);
  }

  const MultiplexerOptions& options_;
  std::mt19937& random_;
  std::map<int, uint8_t> counters_;
};

}  // namespace

std::string multiplex_frames(const ReferenceFrames& frames, const MultiplexerOptions& options,
                             std::mt19937& random) {
  std::vector<PesPacket> packets;
  for (const Source source : all_sources)
    append_pes_packets(packets, source, frames[source], options, random);
  std::ranges::stable_sort(packets, {}, &PesPacket::send_ticks);
  PacketWriter writer(options, random);
  writer.write_tables();
  for (size_t index = 0; index < packets.size(); ++index) {
    if (index % table_interval == 0) writer.write_tables();
    writer.write_pes_packet(reference_pids[packets[index].source], packets[index].bytes);
  }
  return writer.output;
}

}  // namespace tracksplit
