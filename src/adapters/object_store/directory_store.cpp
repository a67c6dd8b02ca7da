#include <fcntl.h>
#include <fmt/format.h>

#include <random>

#include "adapters/object_store/object_store.h"
#include "adapters/storage/file.h"

namespace tracksplit {
namespace {

namespace fs = std::filesystem;
using storage::File;

/// Removes a file at the end of its scope.
class TemporaryPath {
 public:
  explicit TemporaryPath(const fs::path& directory) {
    std::random_device random;
    path_ = directory / fmt::format(".{:08x}{:08x}", random(), random());
  }
  ~TemporaryPath() {
    std::error_code ignored;
    fs::remove(path_, ignored);
  }
  TemporaryPath(const TemporaryPath&) = delete;
  TemporaryPath& operator=(const TemporaryPath&) = delete;

  const fs::path& get_path() const { return path_; }

 private:
  fs::path path_;
};

void sync_directory(const fs::path& path) { File(path, O_RDONLY | O_DIRECTORY).sync_all(); }

class DirectoryStore final : public ObjectStore {
 public:
  explicit DirectoryStore(fs::path root) : root_(std::move(root)) {}

  std::optional<Bytes> read_object(const std::string& key) const override {
    if (!fs::exists(get_path(key))) return std::nullopt;
    const File file(root_ / key, O_RDONLY);
    Bytes content = Bytes::allocate(file.get_size());
    return content.slice(0, file.read_at(0, {content.get_writable_data(), content.size()}).size());
  }

  // A lock would let a paused writer block its successor. link(2) needs none, and is atomic on NFS too.
  bool create_object(const std::string& key, const Bytes& content) const override {
    const fs::path path = get_path(key);
    create_directories(fs::path(key).parent_path());
    const TemporaryPath temporary(path.parent_path());
    const File file(temporary.get_path(), O_WRONLY | O_CREAT | O_EXCL);
    // Edges and coordinators may run as different users of one group.
    fs::permissions(temporary.get_path(), fs::perms::group_read, fs::perm_options::add);
    file.write_at(0, content);
    file.sync_data();
    std::error_code error;
    fs::create_hard_link(temporary.get_path(), path, error);
    if (error && error != std::errc::file_exists) throw fs::filesystem_error("cannot link", path, error);
    sync_directory(path.parent_path());
    return !error;
  }

  void remove_directory(const std::string& directory) const override {
    fs::remove_all(get_path(directory));
    sync_directory(root_);
  }

 private:
  /// A volume that is not mounted must not look like an empty store.
  fs::path get_path(const std::string& key) const {
    if (!fs::is_directory(root_))
      throw std::runtime_error(fmt::format("the store's directory {} does not exist", root_.string()));
    return root_ / key;
  }

  void create_directories(const fs::path& relative_path) const {
    if (relative_path.empty() || fs::exists(root_ / relative_path)) return;
    create_directories(relative_path.parent_path());
    fs::create_directory(root_ / relative_path);
    sync_directory(root_ / relative_path.parent_path());
  }

  const fs::path root_;
};

}  // namespace

std::unique_ptr<ObjectStore> make_object_store(const DirectoryStoreConfig& config) {
  return std::make_unique<DirectoryStore>(config.path);
}

}  // namespace tracksplit
