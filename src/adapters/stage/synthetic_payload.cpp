#include "adapters/stage/synthetic_payload.h"

#include <algorithm>
#include <cstring>

#include "base/core/checksum.h"

namespace tracksplit {
namespace {

/// Four 64-bit Weyl sequences, each passed through a xorshift. It needs only the 128-bit integer
/// instructions that every 64-bit processor has.
class Keystream {
 public:
  static constexpr size_t block_size = 32;

  explicit Keystream(uint64_t key)
      : low_{combine_keys(key, 0), combine_keys(key, 1)},
        high_{combine_keys(key, 2), combine_keys(key, 3)},
        step_{combine_keys(key, 4) | 1, combine_keys(key, 5) | 1} {}

  /// Only the last call may have a size that is not a multiple of block_size.
  void fill_bytes(std::span<uint8_t> output) {
    // A local copy stays in registers; the members could alias `output`.
    Keystream stream = *this;
    size_t offset = 0;
    for (; offset + block_size <= output.size(); offset += block_size) stream.write_block(&output[offset]);
    if (offset < output.size()) {
      std::array<uint8_t, block_size> block;
      stream.write_block(block.data());
      std::memcpy(&output[offset], block.data(), output.size() - offset);
    }
    *this = stream;
  }

 private:
  using Lanes = uint64_t __attribute__((vector_size(16)));

  void write_block(uint8_t* output) {
    const Lanes low = low_ ^ (low_ >> 29);
    const Lanes high = high_ ^ (high_ >> 29);
    std::memcpy(output, &low, sizeof low);
    std::memcpy(output + sizeof low, &high, sizeof high);
    low_ += step_;
    high_ -= step_;
  }

  Lanes low_;
  Lanes high_;
  Lanes step_;
};

/// Passes the keystream to `visit` in chunks that fit the first-level cache.
template <class Visitor>
void visit_keystream(uint64_t key, size_t size, Visitor visit) {
  alignas(64) std::array<uint8_t, 256 * Keystream::block_size> buffer;
  Keystream stream(key);
  for (size_t offset = 0; offset < size; offset += buffer.size()) {
    const std::span chunk(buffer.data(), std::min(buffer.size(), size - offset));
    stream.fill_bytes(chunk);
    visit(offset, chunk);
  }
}

uint64_t combine_key_with_text(uint64_t key, std::string_view text) {
  for (size_t offset = 0; offset < text.size(); offset += sizeof(uint64_t)) {
    uint64_t word = 0;
    std::memcpy(&word, &text[offset], std::min(sizeof word, text.size() - offset));
    key = combine_keys(key, word);
  }
  return combine_keys(key, text.size());
}

}  // namespace

uint64_t derive_source_key(uint64_t seed, std::string_view channel_name, Source source, uint64_t sequence) {
  const uint64_t channel_key = combine_key_with_text(combine_keys(seed, 0), channel_name);
  return combine_keys(combine_keys(channel_key, to_integer(source)), sequence);
}

uint64_t derive_track_key(uint64_t seed, std::string_view channel_name, std::string_view track_name) {
  return combine_key_with_text(combine_key_with_text(combine_keys(seed, 1), channel_name), track_name);
}

void fill_keystream(uint64_t key, std::span<uint8_t> output) { Keystream(key).fill_bytes(output); }

Bytes generate_payload(uint64_t key, size_t size) {
  Bytes payload = Bytes::allocate(size);
  fill_keystream(key, {payload.get_writable_data(), size});
  return payload;
}

bool matches_keystream(uint64_t key, std::span<const uint8_t> payload) {
  bool is_equal = true;
  visit_keystream(key, payload.size(), [&](size_t offset, std::span<const uint8_t> chunk) {
    is_equal = is_equal && std::memcmp(&payload[offset], chunk.data(), chunk.size()) == 0;
  });
  return is_equal;
}

uint32_t compute_keystream_checksum(uint64_t key, size_t size) {
  uint32_t checksum = 0;
  visit_keystream(key, size, [&](size_t, std::span<const uint8_t> chunk) {
    checksum = compute_checksum(chunk, checksum);
  });
  return checksum;
}

}  // namespace tracksplit
