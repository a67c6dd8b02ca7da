#pragma once

#include <string>

namespace tracksplit {

/// The common names in the two certificates of a connection; both empty without TLS.
struct CertificateNames {
  std::string local;
  std::string remote;
};

/// `holder` is "operator", or the directory name of a role's credentials.
inline std::string format_certificate_name(std::string_view holder) {
  return "Tracksplit " + std::string(holder);
}

}  // namespace tracksplit
