#include <mimalloc.h>

namespace tracksplit {
namespace {

// mimalloc 2.1 renamed the option.
#if MI_MALLOC_VERSION < 210
constexpr mi_option_t mi_option_purge_delay = mi_option_decommit_delay;
#endif

// A merger allocates and frees hundreds of megabytes per second, and returning them to the kernel costs a
// page fault per 4 KiB on reuse. Huge pages stay off: they gain about 1%, and on a virtual machine the first
// access to each blocks the event loop for milliseconds. Set MIMALLOC_LARGE_OS_PAGES=1 where all memory is
// already backed; see journal/merger-cpu.md.
[[gnu::constructor]] void configure_allocator() { mi_option_set(mi_option_purge_delay, 10'000); }

}  // namespace
}  // namespace tracksplit
