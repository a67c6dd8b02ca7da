#pragma once

#include <deque>

#include "media/gateway/converter_messages.h"

namespace tracksplit {

/// The requests from which a new converter process can continue the output of a failed one: those that are
/// unanswered, and the earlier ones on which the codecs' state depends.
class ConversionHistory {
 public:
  void add_request(const ConversionRequest& request);
  /// Takes the result of the oldest unanswered request.
  void add_result(const ConversionResult& result);

  /// Returns requests that produce exactly the frames after the last result, the unanswered ones last. Empty
  /// if the group of pictures was too large to keep.
  std::optional<std::vector<ConversionRequest>> build_replay() const;

 private:
  void drop_obsolete_requests();
  void drop_requests(size_t count);

  std::deque<ConversionRequest> requests_;
  size_t answered_count_ = 0;
  size_t byte_count_ = 0;
  bool lacks_references_ = false;
  std::optional<MediaFrame> last_output_;
};

}  // namespace tracksplit
