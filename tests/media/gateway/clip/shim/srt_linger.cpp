// Preloaded into ffmpeg. Its SRT socket is non-blocking, so libsrt lingers in the background, and ffmpeg
// exits without sending the rest of a clip. With a blocking socket, srt_close waits for the URL's `linger`
// time.

#include <dlfcn.h>
#include <srt/srt.h>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
int srt_close(SRTSOCKET socket) {
  const auto set_flag = reinterpret_cast<decltype(&srt_setsockflag)>(dlsym(RTLD_NEXT, "srt_setsockflag"));
  const bool is_blocking = true;
  set_flag(socket, SRTO_SNDSYN, &is_blocking, sizeof is_blocking);
  return reinterpret_cast<decltype(&srt_close)>(dlsym(RTLD_NEXT, "srt_close"))(socket);
}
