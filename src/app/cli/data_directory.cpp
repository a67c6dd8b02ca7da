#include "app/cli/data_directory.h"

#include <fmt/format.h>
#include <sys/file.h>

#include <fstream>
#include <random>

#include "adapters/storage/file.h"
#include "app/config/config_table.h"
#include "app/launcher/node_command.h"
#include "base/process/open_file.h"
#include "protocol/stored/format_version.h"

namespace tracksplit {
namespace {

constexpr const char* identity_file_name = "identity.toml";

}  // namespace

DataDirectory::DataDirectory(const std::filesystem::path& path, const std::string& node_name, Role role) {
  const bool is_created = std::filesystem::create_directories(path);
  path_ = std::filesystem::canonical(path);
  if (is_created) storage::File(path_.parent_path(), O_RDONLY | O_DIRECTORY).sync_all();
  lock_ = open_file(path_, O_RDONLY | O_DIRECTORY);
  if (flock(lock_.get(), LOCK_EX | LOCK_NB) != 0) {
    throw std::runtime_error(fmt::format("data directory {} is in use by another process", path_.string()));
  }

  const std::string role_name = get_node_name_prefix(role);
  const auto write_identity = [&](uint64_t id) {
    replace_file(identity_file_name, Bytes::copy_from(fmt::format(
                                         "format_version = {}\nnode_id = {}\nname = \"{}\"\nrole = \"{}\"\n",
                                         stored_format_version, id, node_name, role_name)));
  };
  if (!std::filesystem::exists(path_ / identity_file_name)) {
    std::random_device random;
    write_identity(std::uniform_int_distribution<int64_t>(1)(random));
  }
  const ConfigTable identity = ConfigTable::parse_file(path_ / identity_file_name);
  int format_version = 0;
  identity.read("format_version", format_version);
  if (format_version < 1 || format_version > stored_format_version) {
    identity.reject_key("format_version",
                        fmt::format("this program reads versions 1 to {} only", stored_format_version));
  }
  const auto require_value = [&](const char* key, const std::string& expected) {
    std::string stored;
    identity.read(key, stored);
    if (stored != expected)
      identity.reject_key(
          key, fmt::format("the data directory belongs to \"{}\", not to \"{}\"", stored, expected));
  };
  require_value("name", node_name);
  require_value("role", role_name);
  uint64_t id = 0;
  if (!identity.read("node_id", id, 1)) identity.reject_key("node_id", "is missing");
  node_id_ = NodeId{id};
  // An older program must refuse the directory before it meets data that it cannot read.
  if (format_version < stored_format_version) write_identity(id);
}

std::optional<std::string> DataDirectory::read_file(const std::string& name) const {
  if (!std::filesystem::exists(path_ / name)) return std::nullopt;
  const storage::File file(path_ / name, O_RDONLY);
  std::vector<uint8_t> buffer(file.get_size());
  const std::span<uint8_t> content = file.read_at(0, buffer);
  return std::string(content.begin(), content.end());
}

void DataDirectory::replace_file(const std::string& name, const Bytes& content) const {
  const std::filesystem::path temporary_path = path_ / (name + ".new");
  const storage::File file(temporary_path, O_WRONLY | O_CREAT | O_TRUNC);
  file.write_at(0, content);
  file.sync_all();
  std::filesystem::rename(temporary_path, path_ / name);
  storage::File(path_, O_RDONLY | O_DIRECTORY).sync_all();
}

}  // namespace tracksplit
