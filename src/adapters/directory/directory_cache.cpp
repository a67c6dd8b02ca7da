#include "adapters/directory/directory_cache.h"

#include <fmt/core.h>

#include "base/core/checksum.h"

namespace tracksplit {
namespace {

constexpr uint32_t cache_format_version = 1;

struct CacheFile {
  uint32_t format_version = cache_format_version;
  uint32_t checksum = 0;
  Bytes body;
};

}  // namespace

Bytes encode_directory_cache(const DirectoryCache& cache) {
  const Bytes body = encode_to_bytes(cache);
  return encode_to_bytes(CacheFile{.checksum = compute_checksum(body), .body = body});
}

DirectoryCache decode_directory_cache(const Bytes& bytes) {
  if (bytes.empty()) return {};
  try {
    const auto file = decode<CacheFile>(bytes);
    if (file.format_version != cache_format_version) {
      throw ProtocolError(
          fmt::format("format_version={} is not {}", file.format_version, cache_format_version));
    }
    if (file.checksum != compute_checksum(file.body)) throw ProtocolError("checksum mismatch");
    return decode<DirectoryCache>(file.body);
  } catch (const ProtocolError& error) {
    throw std::runtime_error(fmt::format("the directory cache is unreadable: {}", error.what()));
  }
}

}  // namespace tracksplit
