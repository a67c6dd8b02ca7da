#include "media/stages/filter_process.h"

#include <fmt/format.h>

#include <boost/process/args.hpp>
#include <boost/process/io.hpp>
#include <boost/process/search_path.hpp>
#include <iterator>

namespace tracksplit {

namespace process = boost::process;

FilterProcess::FilterProcess(std::string description, const std::string& program,
                             const std::vector<std::string>& arguments)
    : description_(std::move(description)) {
  const auto path = process::search_path(program);
  if (path.empty()) throw std::runtime_error(fmt::format("program {} is not in PATH", program));
  child_ = process::child(path, process::args(arguments), (process::std_in < input_),
                          (process::std_out > output_));
}

std::string FilterProcess::exchange_message(const std::string& request) {
  input_ << request << '\0' << std::flush;
  std::string answer;
  if (!std::getline(output_, answer, '\0').good()) throw std::runtime_error(description_ + " has exited");
  return answer;
}

std::string FilterProcess::run_to_end(const std::string& request) {
  input_ << request << std::flush;
  input_.pipe().close();
  std::string output(std::istreambuf_iterator<char>(output_), {});
  child_.wait();
  if (child_.exit_code() != 0)
    throw std::runtime_error(fmt::format("{} exited with status {}", description_, child_.exit_code()));
  return output;
}

}  // namespace tracksplit
