// A user's program on the installed client library: count_bundles EDGE_ADDRESS CHANNEL LANGUAGE.

#include <iostream>

#include "client/viewer.h"
#include "net/event_loop.h"

int main(int argc, char** argv) {
  if (argc != 4) return 2;
  tracksplit::EventLoop loop;
  int bundle_count = 0;
  const tracksplit::Viewer viewer(
      loop, {.addresses = {argv[1]}, .channel = argv[2], .language = argv[3], .wait_for_channel = true},
      {.on_bundle = [&](const tracksplit::Bundle&) { ++bundle_count; },
       .on_finished = [&](const std::optional<tracksplit::Error>&) { loop.stop(); }});
  loop.run();
  std::cout << bundle_count << " bundles\n";
  return bundle_count > 0 ? 0 : 1;
}
