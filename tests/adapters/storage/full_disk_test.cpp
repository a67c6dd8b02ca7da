#include <fmt/format.h>
#include <sys/mount.h>

#include "adapters/storage/log_fixture.h"

namespace tracksplit::storage {
namespace {

/// The parameter is min_free_size. With zero, only a failed allocation reveals that the disk is full.
class FullDiskTest : public LogFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr int unsupported_exit_code = 77;

  /// Mounts a 1 MiB file system that only this process sees.
  bool mount_small_file_system() {
    const std::string user_map = fmt::format("0 {} 1", ::getuid());
    const std::string group_map = fmt::format("0 {} 1", ::getgid());
    if (::unshare(CLONE_NEWUSER | CLONE_NEWNS) != 0) return false;
    std::ofstream("/proc/self/setgroups") << "deny";
    std::ofstream("/proc/self/uid_map") << user_map;
    std::ofstream("/proc/self/gid_map") << group_map;
    return ::mount("tmpfs", directory.get_path().c_str(), "tmpfs", 0, "size=1m") == 0;
  }

  void run_on_small_file_system(const std::function<void()>& body) {
    options.min_free_size = GetParam();
    const auto run_in_child = [&] {
      if (!mount_small_file_system()) std::_Exit(unsupported_exit_code);
      body();
      std::_Exit(HasFailure() ? EXIT_FAILURE : EXIT_SUCCESS);
    };
    bool is_supported = true;
    const auto is_accepted = [&](int status) {
      is_supported = !testing::ExitedWithCode(unsupported_exit_code)(status);
      return status == 0 || !is_supported;
    };
    EXPECT_EXIT(run_in_child(), is_accepted, "");
    if (!is_supported) GTEST_SKIP() << "this system allows no mount in a user namespace";
  }

  void fill_and_recover() {
    reopen_log();
    log->reset_replica(first_channel, make_config("first"), make_state(Term{1}));
    uint32_t last_index = 0;
    const auto append_until_congested = [&] {
      while (!log->is_congested()) {
        ++last_index;
        const WriteTicket ticket = wait_for_sync(
            append_entries(first_channel, LogIndex{last_index}, make_entries(last_index, 1, 3000)));
        // With segments this small, the writer could use them all while the pool's thread waits for a core.
        wait_until([&] {
          return log->is_low_on_space() || list_segments(options.directory).back().sequence >=
                                               get_sequence(ticket) + SegmentPool::min_prepared_count;
        });
      }
    };
    append_until_congested();
    EXPECT_GT(last_index, 100);
    wait_for_sync(log->write_state(first_channel, make_state(Term{2})));

    for (int count = 0; count < 5; ++count) EXPECT_EQ(reopen_log().at(0).last_index, LogIndex{last_index});
    const uint32_t base_index = last_index;
    wait_for_sync(log->write_state(first_channel, make_state(Term{2}, LogIndex{base_index})));
    wait_until([&] { return !log->is_congested() && log->get_statistics().disk_size < 640 << 10; });

    append_until_congested();
    EXPECT_GT(last_index, base_index + 100);
    reopen_log();
    EXPECT_TRUE(is_same_encoding(read_all_entries(first_channel, LogIndex{base_index + 1}),
                                 make_entries(base_index + 1, last_index - base_index, 3000)));
  }
};

TEST_P(FullDiskTest, IsCongestedBeforeAWriteFailsAndResumesAfterRetention) {
  run_on_small_file_system([this] { fill_and_recover(); });
}

TEST_P(FullDiskTest, RestartsKeepTheSpaceThatAnotherProgramWouldTake) {
  run_on_small_file_system([this] {
    reopen_log();
    wait_for_sync(log->reset_replica(first_channel, make_config("first"), make_state(Term{1})));
    wait_until(
        [&] { return std::ssize(list_segments(options.directory)) > SegmentPool::min_prepared_count; });
    log.reset();
    const size_t file_count = list_segments(options.directory).size();
    for (int count = 0; count < 2; ++count) {
      std::ofstream(directory.get_path() / "filler", std::ios::app) << std::string(1 << 20, 'x');
      EXPECT_EQ(reopen_log().size(), 1);
      log.reset();
      EXPECT_EQ(std::filesystem::space(directory.get_path()).available, 0);
    }
    EXPECT_EQ(list_segments(options.directory).size(), file_count);
  });
}

INSTANTIATE_TEST_SUITE_P(Reserves, FullDiskTest, testing::Values(0, 128 << 10));

}  // namespace
}  // namespace tracksplit::storage
