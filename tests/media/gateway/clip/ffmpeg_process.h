#pragma once

#include <fmt/format.h>
#include <unistd.h>

#include <boost/process/args.hpp>
#include <boost/process/child.hpp>
#include <boost/process/env.hpp>
#include <boost/process/exe.hpp>
#include <boost/process/io.hpp>
#include <boost/process/search_path.hpp>
#include <filesystem>
#include <fstream>
#include <sstream>

namespace tracksplit {

inline std::string read_file(const std::filesystem::path& path) {
  std::ostringstream content;
  content << std::ifstream(path, std::ios::binary).rdbuf();
  return content.str();
}

/// A file name whose file is removed with this object.
struct TemporaryFile {
  TemporaryFile() = default;
  TemporaryFile(const TemporaryFile&) = delete;
  TemporaryFile& operator=(const TemporaryFile&) = delete;
  ~TemporaryFile() { std::filesystem::remove(path); }

  static inline int next_index = 0;
  std::string path =
      std::filesystem::temp_directory_path() / fmt::format("tracksplit-{}-{}", getpid(), next_index++);
};

/// A running ffmpeg, killed with this object. `arguments` are separated by spaces and never quoted.
class FfmpegProcess {
 public:
  explicit FfmpegProcess(const std::string& arguments, const char* preloaded_library = SRT_LINGER_SHIM)
      : child_(boost::process::search_path("ffmpeg"), split_arguments("-nostdin -y -v error " + arguments),
               boost::process::env["LD_PRELOAD"] = preloaded_library,
               boost::process::std_out > output_.path.c_str(),
               boost::process::std_err > errors_.path.c_str()) {}

  bool is_running() { return child_.running(); }
  pid_t get_id() const { return child_.id(); }
  /// These three block until the process has exited.
  int get_exit_status() {
    child_.wait();
    return child_.exit_code();
  }
  std::string get_output() {
    child_.wait();
    return read_file(output_.path);
  }
  std::string get_errors() {
    child_.wait();
    return read_file(errors_.path);
  }

 private:
  static std::vector<std::string> split_arguments(const std::string& text) {
    std::istringstream stream(text);
    return {std::istream_iterator<std::string>(stream), {}};
  }

  TemporaryFile output_;
  TemporaryFile errors_;
  boost::process::child child_;
};

}  // namespace tracksplit
