#include "base/security/sandbox.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <linux/landlock.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <future>
#include <mutex>
#include <set>

#include "base/net/socket.h"
#include "base/process/spawn.h"

namespace tracksplit {
namespace {

namespace fs = std::filesystem;

/// LANDLOCK_ACCESS_FS_TRUNCATE, which the headers of Linux 6.1 lack.
constexpr uint64_t truncate_right = uint64_t{1} << 14;
constexpr uint64_t entry_rights =
    LANDLOCK_ACCESS_FS_REMOVE_DIR | LANDLOCK_ACCESS_FS_REMOVE_FILE | LANDLOCK_ACCESS_FS_MAKE_CHAR |
    LANDLOCK_ACCESS_FS_MAKE_DIR | LANDLOCK_ACCESS_FS_MAKE_REG | LANDLOCK_ACCESS_FS_MAKE_SOCK |
    LANDLOCK_ACCESS_FS_MAKE_FIFO | LANDLOCK_ACCESS_FS_MAKE_BLOCK | LANDLOCK_ACCESS_FS_MAKE_SYM;

/// Guards both sets.
std::mutex hidden_paths_mutex;
std::set<fs::path> configured_paths;
/// All that `configured_paths` have ever resolved to, because a node keeps using a key after its renewal.
std::set<fs::path> hidden_paths;

void hide_link_target(const fs::path& path) {
  std::error_code error;
  const fs::path target = fs::weakly_canonical(path, error);
  // The shared configuration also names other roles' secrets. A program runs as the node's user, so it cannot
  // reach a path that the node cannot.
  if (error == std::errc::permission_denied) return;
  if (error) throw std::system_error(error, "cannot resolve " + path.string());
  hidden_paths.insert(target);
  if (!fs::is_symlink(path, error)) return;
  // The link itself must not be replaced.
  hidden_paths.insert(fs::weakly_canonical(path.parent_path()) / path.filename());
  if (!target.has_extension() || !fs::is_regular_file(target, error)) return;
  // Renewal tools keep a key's previous and next versions beside it, such as privkey1.pem and privkey2.pem.
  for (const fs::directory_entry& entry : fs::directory_iterator(target.parent_path(), error)) {
    if (entry.path().extension() == target.extension()) hidden_paths.insert(entry);
  }
}

void hide_with_linked_entries(const fs::path& path) {
  hide_link_target(path);
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(path, error)) {
    if (entry.is_symlink(error)) hide_link_target(entry);
  }
}

long get_landlock_version() {
  return syscall(SYS_landlock_create_ruleset, nullptr, 0, LANDLOCK_CREATE_RULESET_VERSION);
}

/// Landlock has only rules that allow, so this one allows everything beside the path to each hidden file.
/// Needs hidden_paths_mutex.
class Ruleset {
 public:
  Ruleset() {
    const landlock_ruleset_attr attributes{.handled_access_fs = directory_rights_};
    descriptor_ = UniqueDescriptor(check_system_call(
        static_cast<int>(syscall(SYS_landlock_create_ruleset, &attributes, sizeof(attributes), 0)),
        "landlock_create_ruleset"));
    allow_visible_files("/");
  }

  void restrict_this_thread() const {
    check_system_call(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), "prctl");
    check_system_call(static_cast<int>(syscall(SYS_landlock_restrict_self, descriptor_.get(), 0)),
                      "landlock_restrict_self");
  }

 private:
  void allow_visible_files(const fs::path& path) {
    if (hidden_paths.contains(path)) return;
    const auto is_below_path = [&](const fs::path& hidden) {
      return std::mismatch(path.begin(), path.end(), hidden.begin(), hidden.end()).first == path.end();
    };
    if (std::ranges::none_of(hidden_paths, is_below_path)) return allow_path(path);
    std::error_code error;
    for (const fs::directory_entry& entry : fs::directory_iterator(path, error))
      allow_visible_files(entry.path());
  }

  /// A path that cannot be added, such as one that has just been removed, stays hidden.
  void allow_path(const fs::path& path) {
    const UniqueDescriptor file(open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
    struct stat status {};
    if (fstat(file.get(), &status) != 0) return;
    const landlock_path_beneath_attr rule{
        .allowed_access = S_ISDIR(status.st_mode) ? directory_rights_ : file_rights_,
        .parent_fd = file.get()};
    syscall(SYS_landlock_add_rule, descriptor_.get(), LANDLOCK_RULE_PATH_BENEATH, &rule, 0);
  }

  const uint64_t file_rights_ = LANDLOCK_ACCESS_FS_READ_FILE | LANDLOCK_ACCESS_FS_WRITE_FILE |
                                (get_landlock_version() >= 3 ? truncate_right : 0);
  /// Without REFER, no file could be moved or linked to another directory. A hidden one never can.
  const uint64_t directory_rights_ =
      file_rights_ | entry_rights | (get_landlock_version() >= 2 ? LANDLOCK_ACCESS_FS_REFER : 0);
  UniqueDescriptor descriptor_;
};

}  // namespace

void hide_from_sandboxes(const fs::path& path) {
  const std::scoped_lock lock(hidden_paths_mutex);
  hide_with_linked_entries(fs::absolute(path));
  configured_paths.insert(fs::absolute(path));
}

bool is_sandbox_supported() { return get_landlock_version() >= 1; }

pid_t spawn_sandboxed(const fs::path& program, std::vector<std::string> arguments, int socket) {
  arguments.insert(arguments.begin(), program);
  const SpawnOptions options{.arguments = std::move(arguments),
                             .standard_input = socket,
                             .standard_output = socket,
                             .blocked_signals = {SIGTERM},
                             .prepare_child = [] { prctl(PR_SET_CHILD_SUBREAPER, 1); }};
  if (!is_sandbox_supported()) return spawn_process(options);
  // A Landlock restriction is permanent, and applies to the calling thread and its children. A temporary
  // thread therefore starts the program. Until that thread ends it shares the program's sandbox, and only the
  // cleared dumpable flag keeps the program from reading the node's memory through it.
  const std::scoped_lock lock(hidden_paths_mutex);
  for (const fs::path& path : configured_paths) hide_with_linked_entries(path);
  const int was_dumpable = prctl(PR_GET_DUMPABLE);
  check_system_call(prctl(PR_SET_DUMPABLE, 0), "prctl");
  const absl::Cleanup restore_flag = [&] { prctl(PR_SET_DUMPABLE, was_dumpable); };
  return std::async(std::launch::async,
                    [&] {
                      Ruleset().restrict_this_thread();
                      return spawn_process(options);
                    })
      .get();
}

}  // namespace tracksplit
