// Answers the requests of converter_messages.h on standard input and output, which are one socket.

#include <fmt/format.h>
#include <unistd.h>

#include "base/net/frame_splitter.h"
#include "base/net/socket.h"
#include "media/gateway/converter/audio_converter.h"
#include "media/gateway/converter/video_converter.h"

namespace tracksplit {
namespace {

void serve_requests() {
  AudioConverter audio;
  VideoConverter video;
  FrameSplitter splitter;
  std::array<uint8_t, 64 * 1024> buffer;
  for (ssize_t size = 0; (size = read(STDIN_FILENO, buffer.data(), buffer.size())) > 0;) {
    splitter.add_input(Bytes::copy_from(ByteSpan(buffer).first(size)));
    while (const std::optional<Frame> frame = splitter.take_frame(max_queued_media_size)) {
      const auto request = decode<ConversionRequest>(frame->body);
      ByteQueue output;
      write_frame(output, request.source == Source::video ? video.convert_frame(request)
                                                          : audio.convert_frame(request));
      while (!output.empty()) {
        if (send_queue(STDOUT_FILENO, output) != 0) return;
      }
    }
  }
}

}  // namespace
}  // namespace tracksplit

int main() {
  if (isatty(STDIN_FILENO) != 0) {
    fmt::print(stderr, "This program converts media for `tracksplit ingest`, which starts it.\n");
    return EXIT_FAILURE;
  }
  // A damaged stream would otherwise write several lines per frame to the ingest's log.
  av_log_set_level(AV_LOG_FATAL);
  try {
    tracksplit::serve_requests();
    return EXIT_SUCCESS;
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}: {}\n", tracksplit::converter_program_name, error.what());
    return EXIT_FAILURE;
  }
}
