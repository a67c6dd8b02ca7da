#pragma once

// The ports of `tracksplit local`, which the client and operator commands use by default.

#include <cstdint>
#include <string>

namespace tracksplit::default_ports {

/// The first node of a role; further nodes take the following ports.
inline constexpr uint16_t coordinator = 7400;
inline constexpr uint16_t ingest = 7410;
inline constexpr uint16_t edge = 7420;
/// Only the first node of the role.
inline constexpr uint16_t rtmp = 1935;
inline constexpr uint16_t srt = 9000;
inline constexpr uint16_t hls = 8080;
inline constexpr uint16_t admin = 8081;
inline constexpr uint16_t whip = 8082;

}  // namespace tracksplit::default_ports

namespace tracksplit {

inline std::string get_loopback_address(uint16_t port) { return "127.0.0.1:" + std::to_string(port); }

}  // namespace tracksplit
