#include "app/cli/directory_cache_files.h"

#include <spdlog/spdlog.h>

#include "adapters/directory/directory_cache.h"

namespace tracksplit {
namespace {

constexpr const char* cache_file_name = "directory_cache";
constexpr const char* backup_file_name = "directory_cache_backup";
constexpr const char* copies_file_name = "metadata_copies";

}  // namespace

DirectoryCacheFiles::DirectoryCacheFiles(const DataDirectory& directory, bool must_sync_first_cache)
    : directory_(directory),
      must_sync_cache_(must_sync_first_cache),
      cache_writer_(directory, cache_file_name),
      backup_writer_(directory, backup_file_name) {}

Bytes DirectoryCacheFiles::load_cache() {
  backup_ = directory_.read_file(backup_file_name).value_or("");
  std::string failure;
  for (const char* name : {cache_file_name, backup_file_name}) {
    Bytes cache = Bytes::copy_from(directory_.read_file(name).value_or(""));
    if (cache.empty()) continue;
    try {
      update_backup(cache);
    } catch (const std::runtime_error& error) {
      failure += fmt::format("{}: {}; ", (directory_.get_path() / name).string(), error.what());
      continue;
    }
    if (name != cache_file_name) {
      spdlog::warn("{}restoring {} from {}", failure, cache_file_name, name);
      cache_writer_.set_content(std::string(cache.as_text()));
    }
    must_sync_cache_ = false;
    return cache;
  }
  if (failure.empty()) return {};
  throw std::runtime_error(
      failure + "check that --coordinators names this node's cluster, and delete only these files");
}

void DirectoryCacheFiles::store_cache(const Bytes& cache) {
  if (std::exchange(must_sync_cache_, false)) {
    directory_.replace_file(cache_file_name, cache);
  } else {
    cache_writer_.set_content(std::string(cache.as_text()));
  }
  update_backup(cache);
}

Bytes DirectoryCacheFiles::load_copies() const {
  return Bytes::copy_from(directory_.read_file(copies_file_name).value_or(""));
}

void DirectoryCacheFiles::store_copies(const Bytes& content, bool is_replacement) {
  if (!copies_writer_) copies_writer_.emplace(directory_, copies_file_name);
  is_replacement ? copies_writer_->set_content(std::string(content.as_text()))
                 : copies_writer_->append_content(content.as_text());
}

void DirectoryCacheFiles::update_backup(const Bytes& cache) {
  const std::string backup(encode_directory_cache(decode_directory_cache(cache)).as_text());
  if (std::exchange(backup_, backup) != backup) backup_writer_.set_content(backup);
}

}  // namespace tracksplit
