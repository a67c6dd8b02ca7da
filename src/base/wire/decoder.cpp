#include "base/wire/decoder.h"

#include <fmt/format.h>

namespace tracksplit::codec_detail {

void throw_malformed(const char* field, size_t value, size_t limit) {
  throw ProtocolError(fmt::format("malformed message: {} {} exceeds {}", field, value, limit));
}

}  // namespace tracksplit::codec_detail
