#include "media/whip/sdp.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace tracksplit::whip {
namespace {

constexpr const char* transport_sequence_uri =
    "http://www.ietf.org/id/draft-holmer-rmcat-transport-wide-cc-extensions-01";
constexpr const char* opus_parameters = "minptime=10;stereo=1;maxaveragebitrate=96000";
constexpr uint32_t max_host_priority = 2130706431;

using TextPair = std::pair<std::string, std::string>;

TextPair split_once(const std::string& text, char separator) {
  return absl::StrSplit(text, absl::MaxSplits(separator, 1));
}

/// The session's lines before the first media section, or one media section.
struct Section {
  /// Of the "m=" line: the media type, a port, the protocol and the payload types.
  std::vector<std::string> fields;
  std::multimap<std::string, std::string> attributes;

  std::string find_value(const std::string& name) const {
    return attributes.contains(name) ? attributes.lower_bound(name)->second : "";
  }
  /// For attributes of the form "NAME:KEY VALUE".
  std::vector<TextPair> list_entries(const std::string& name) const {
    std::vector<TextPair> entries;
    for (auto [item, end] = attributes.equal_range(name); item != end; ++item)
      entries.push_back(split_once(item->second, ' '));
    return entries;
  }
  std::map<std::string, std::string> index_entries(const std::string& name) const {
    const std::vector<TextPair> entries = list_entries(name);
    return {entries.begin(), entries.end()};
  }
};

std::vector<Section> split_sections(std::string_view text) {
  std::vector<Section> sections(1);
  for (const absl::string_view raw_line : absl::StrSplit(std::string(text), absl::ByAnyChar("\r\n"))) {
    const auto [type, value] = split_once(std::string(absl::StripAsciiWhitespace(raw_line)), '=');
    if (type == "m") sections.push_back({.fields = absl::StrSplit(value, ' ', absl::SkipEmpty())});
    if (type == "a") sections.back().attributes.insert(split_once(value, ':'));
  }
  return sections;
}

/// The sections share the transport of the one that leads their BUNDLE group.
std::string find_transport_value(const std::vector<Section>& sections, const std::string& name) {
  const std::string tag = split_once(split_once(sections[0].find_value("group"), ' ').second, ' ').first;
  for (const Section& section : sections) {
    if (section.find_value("mid") == tag && section.attributes.contains(name))
      return section.find_value(name);
  }
  for (const Section& section : sections) {
    if (section.attributes.contains(name)) return section.find_value(name);
  }
  return "";
}

std::string require_transport_value(const std::vector<Section>& sections, const std::string& name) {
  std::string value = find_transport_value(sections, name);
  if (value.empty()) throw MediaError(fmt::format("the SDP has no attribute {}", name));
  return value;
}

IceCredentials read_ice_credentials(const std::vector<Section>& sections) {
  return {require_transport_value(sections, "ice-ufrag"), require_transport_value(sections, "ice-pwd")};
}

uint8_t parse_bounded_number(const char* description, const std::string& text, uint32_t max_value) {
  uint32_t number = 0;
  if (absl::SimpleAtoi(text, &number) && number <= max_value) return number;
  throw MediaError(fmt::format("the SDP has a {} that is not a number from 0 to {}", description, max_value));
}

const char* get_encoding(Codec codec) {
  return codec == Codec::h264 ? "H264/90000" : codec == Codec::vp8 ? "VP8/90000" : "opus/48000/2";
}

/// H.264 comes first because it needs no conversion.
std::pair<Codec, std::string> choose_codec(const Section& section, Source source) {
  struct Choice {
    Source source;
    Codec codec;
    const char* parameter;
  };
  constexpr Choice choices[] = {{Source::video, Codec::h264, "packetization-mode=1"},
                                {Source::video, Codec::vp8, ""},
                                {Source::video, Codec::h264, ""},
                                {Source::audio, Codec::opus, ""}};
  constexpr size_t first_payload_type_index = 3;
  constexpr size_t max_payload_type_count = 128;
  if (section.fields.size() > first_payload_type_index + max_payload_type_count)
    throw MediaError(fmt::format("the offer lists more than {} payload types", max_payload_type_count));
  auto encodings = section.index_entries("rtpmap");
  auto parameters = section.index_entries("fmtp");
  for (const Choice& choice : choices) {
    for (size_t index = first_payload_type_index; index < section.fields.size(); ++index) {
      const std::string& type = section.fields[index];
      if (choice.source == source && absl::EqualsIgnoreCase(encodings[type], get_encoding(choice.codec)) &&
          absl::StrContains(parameters[type], choice.parameter) &&
          !absl::StrContains(parameters[type], "packetization-mode=2"))
        return {choice.codec, type};
    }
  }
  throw MediaError(source == Source::video ? "the offer's video has neither H.264 nor VP8"
                                           : "the offer's audio has no Opus");
}

Track read_track(const Section& section) {
  const std::string kind = section.fields.empty() ? "" : section.fields[0];
  if (kind != "audio" && kind != "video")
    throw MediaError("the offer has a media section that is neither audio nor video");
  if (section.attributes.contains("recvonly") || section.attributes.contains("inactive"))
    throw MediaError(fmt::format("the offer does not send its {}: expected sendonly", kind));
  Track track{.source = kind == "audio" ? Source::audio : Source::video,
              .media_id = section.find_value("mid")};
  if (track.media_id.empty()) throw MediaError(fmt::format("the offer's {} has no attribute mid", kind));

  const auto [codec, type] = choose_codec(section, track.source);
  track.codec = codec;
  track.payload_type = parse_bounded_number("payload type", type, 127);
  for (const auto& [key, parameters] : section.list_entries("fmtp")) {
    if (key == type) track.format_parameters = parameters;
    if (split_once(parameters, ';').first == "apt=" + type)
      track.retransmission_payload_type = parse_bounded_number("payload type", key, 127);
  }
  for (const auto& [key, feedback] : section.list_entries("rtcp-fb")) {
    if (key != type && key != "*") continue;
    track.has_nack |= feedback == "nack";
    track.has_picture_loss_indication |= feedback == "nack pli";
  }
  for (const auto& [key, uri] : section.list_entries("extmap")) {
    if (uri == transport_sequence_uri)
      track.transport_sequence_id =
          parse_bounded_number("header extension id", split_once(key, '/').first, 255);
  }
  return track;
}

std::string format_session_attributes(const Offer& offer) {
  std::string text = "a=ice-lite\r\na=group:BUNDLE";
  for (const Track& track : offer.tracks) text += " " + track.media_id;
  return text + "\r\n";
}

std::string format_media_line(const Track& track) {
  const auto& retransmission_type = track.retransmission_payload_type;
  return fmt::format("m={} 9 UDP/TLS/RTP/SAVPF {}{}\r\n", track.source == Source::audio ? "audio" : "video",
                     track.payload_type, retransmission_type ? fmt::format(" {}", *retransmission_type) : "");
}

std::string format_ice_attributes(const Track& track, const LocalTransport& local) {
  std::string text = fmt::format("a=mid:{}\r\na=ice-ufrag:{}\r\na=ice-pwd:{}\r\n", track.media_id,
                                 local.ice.username_fragment, local.ice.password);
  for (size_t index = 0; index < local.hosts.size(); ++index) {
    text += fmt::format("a=candidate:{} 1 udp {} {} {} typ host\r\n", index + 1,
                        max_host_priority - (index << 8), local.hosts[index], local.port);
  }
  return text + "a=end-of-candidates\r\n";
}

std::string format_codec_attributes(const Track& track) {
  const uint8_t type = track.payload_type;
  std::string text = fmt::format("a=rtpmap:{} {}\r\n", type, get_encoding(track.codec));
  const std::string parameters = track.codec == Codec::opus ? opus_parameters : track.format_parameters;
  if (!parameters.empty()) text += fmt::format("a=fmtp:{} {}\r\n", type, parameters);
  if (track.has_nack) text += fmt::format("a=rtcp-fb:{} nack\r\n", type);
  if (track.has_picture_loss_indication) text += fmt::format("a=rtcp-fb:{} nack pli\r\n", type);
  if (track.transport_sequence_id != 0) {
    text += fmt::format("a=rtcp-fb:{} transport-cc\r\na=extmap:{} {}\r\n", type, track.transport_sequence_id,
                        transport_sequence_uri);
  }
  if (const auto& retransmission_type = track.retransmission_payload_type) {
    text += fmt::format("a=rtpmap:{0} rtx/{1}\r\na=fmtp:{0} apt={2}\r\n", *retransmission_type,
                        get_clock_rate(track.source), type);
  }
  return text;
}

}  // namespace

Offer parse_offer(std::string_view text) {
  const std::vector<Section> sections = split_sections(text);
  if (sections.size() == 1) throw MediaError("the offer has no media section");
  Offer offer{.ice = read_ice_credentials(sections),
              .fingerprint = require_transport_value(sections, "fingerprint"),
              .local_role =
                  find_transport_value(sections, "setup") == "passive" ? DtlsRole::client : DtlsRole::server};
  for (const Section& section : std::span(sections).subspan(1)) {
    Track track = read_track(section);
    if (std::ranges::count(offer.tracks, track.source, &Track::source) != 0)
      throw MediaError(fmt::format("the offer has more than one {} section", section.fields[0]));
    offer.has_reduced_size_rtcp |= section.attributes.contains("rtcp-rsize");
    offer.tracks.push_back(std::move(track));
  }
  if (offer.tracks.size() > 1 && !sections[0].find_value("group").starts_with("BUNDLE"))
    throw MediaError("the offer has no BUNDLE group: audio and video must share one transport");
  return offer;
}

IceCredentials parse_ice_fragment(std::string_view text) {
  return read_ice_credentials(split_sections(text));
}

std::string format_answer(const Offer& offer, const LocalTransport& local, uint32_t max_video_kbps) {
  std::string text = "v=0\r\no=- 1 1 IN IP4 0.0.0.0\r\ns=-\r\nt=0 0\r\n" + format_session_attributes(offer);
  for (const Track& track : offer.tracks) {
    text += format_media_line(track) + "c=IN IP4 0.0.0.0\r\n";
    if (track.source == Source::video)
      text += fmt::format("b=AS:{}\r\nb=TIAS:{}\r\n", max_video_kbps, uint64_t{max_video_kbps} * 1000);
    text +=
        fmt::format("{}a=fingerprint:{}\r\na=setup:{}\r\na=recvonly\r\na=rtcp-mux\r\n{}{}",
                    format_ice_attributes(track, local), local.fingerprint,
                    offer.local_role == DtlsRole::client ? "active" : "passive",
                    offer.has_reduced_size_rtcp ? "a=rtcp-rsize\r\n" : "", format_codec_attributes(track));
  }
  return text;
}

std::string format_ice_fragment(const Offer& offer, const LocalTransport& local) {
  const Track& track = offer.tracks.front();
  return format_session_attributes(offer) + format_media_line(track) + format_ice_attributes(track, local);
}

}  // namespace tracksplit::whip
