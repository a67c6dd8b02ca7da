#include <mimalloc.h>

namespace tracksplit {
namespace {

// A merger turns over hundreds of megabytes per second. Returning them to the kernel costs a page fault per
// 4 KiB on reuse, and small pages cost TLB misses; see journal/merger-cpu.md.
[[gnu::constructor]] void configure_allocator() {
  mi_option_enable(mi_option_large_os_pages);
  mi_option_set(mi_option_decommit_delay, 10'000);
}

}  // namespace
}  // namespace tracksplit
