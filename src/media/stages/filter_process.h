#pragma once

#include <boost/process/child.hpp>
#include <boost/process/pipe.hpp>
#include <string>
#include <vector>

namespace tracksplit {

/// A program that answers requests on its standard streams. No shell sees a request. Each method throws
/// std::runtime_error if the program is missing or fails.
class FilterProcess {
 public:
  /// `description` names the program in errors.
  FilterProcess(std::string description, const std::string& program,
                const std::vector<std::string>& arguments);

  /// Sends `request` and returns the answer; a null byte ends each. A request must fit a pipe's buffer.
  std::string exchange_message(const std::string& request);
  /// Sends `request` as the whole input, and returns the whole output.
  std::string run_to_end(const std::string& request);

 private:
  const std::string description_;
  boost::process::opstream input_;
  boost::process::ipstream output_;
  boost::process::child child_;
};

}  // namespace tracksplit
