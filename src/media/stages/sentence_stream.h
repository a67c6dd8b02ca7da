#pragma once

// Sentences travel between stages as JSON in the data elements of consecutive audio packets, so they are
// decided, replayed and dropped together with that audio.

#include <deque>

#include "base/core/bytes.h"
#include "media/stages/sentence.h"

namespace tracksplit {

class SentenceWriter {
 public:
  /// With `adds_transcripts`, each sentence is also passed on as a Transcript.
  explicit SentenceWriter(bool adds_transcripts) : adds_transcripts_(adds_transcripts) {}

  /// Throws std::runtime_error if sentences come faster than the packets carry them.
  void add_sentence(const Sentence& sentence);
  /// Returns `packet` with the next fragment, if there is one and it fits.
  Bytes embed_fragment(Bytes packet);
  void discard_sentences();
  bool is_in_sentence() const { return fragment_index_ != 0; }
  /// The earliest of the sentences that it holds.
  SourceTime get_replay_time() const;

 private:
  const bool adds_transcripts_;
  std::deque<Sentence> sentences_;
  /// Of the first sentence.
  std::string json_;
  uint8_t fragment_index_ = 0;
};

class SentenceReader {
 public:
  /// Removes its fragment from `packet`, and returns the sentence that this completes. Malformed and
  /// incomplete ones are skipped, because the packet may be a publisher's own or follow a fallback.
  std::optional<Sentence> extract_sentence(Bytes& packet, SourceTime timestamp);
  bool is_in_sentence() const { return !json_.empty(); }

 private:
  std::string json_;
  uint8_t fragment_index_ = 0;
};

}  // namespace tracksplit
