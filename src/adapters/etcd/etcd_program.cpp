#include "adapters/etcd/etcd_program.h"

#include <fmt/format.h>

#include <fstream>
#include <thread>

#include "adapters/etcd/log_position.h"

namespace tracksplit {
namespace {

namespace fs = std::filesystem;

constexpr uintmax_t max_log_size = uintmax_t{16} << 20;
constexpr Duration exit_poll_interval = 2ms;

std::string read_version_text(const std::string& program, const fs::path& output_path) {
  fs::remove(output_path);
  for (ChildProcess process({program, "--version"}, output_path); process.is_running();)
    std::this_thread::sleep_for(exit_poll_interval);
  std::string first_line;
  std::getline(std::ifstream(output_path), first_line);
  fs::remove(output_path);
  if (first_line.empty() && fs::space(output_path.parent_path()).available == 0)
    throw std::runtime_error(fmt::format("the disk of {} is full", output_path.parent_path().string()));
  return first_line;
}

void add_tls_arguments(std::vector<std::string>& arguments, const TlsFiles& files) {
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.insert(
        arguments.end(),
        {prefix + "client-cert-auth", prefix + "trusted-ca-file=" + files.authority.string(),
         prefix + "cert-file=" + files.certificate.string(), prefix + "key-file=" + files.key.string()});
  }
}

}  // namespace

EtcdProgram::EtcdProgram(const EtcdMemberOptions& options)
    : options_(options),
      path_(find_program(options.program)),
      log_path_(options.directory / "etcd.log"),
      peer_url_(make_url(options.node.get_advertised_address(options.peer_listen_address))) {
  require_supported_etcd(path_, read_version_text(path_, options.directory / "etcd-version.txt"));
}

void EtcdProgram::start_new_cluster(const fs::path& data_directory, uint64_t cluster_token) {
  start_process(data_directory, options_.client_listen_address, options_.peer_listen_address,
                {fmt::format("--initial-cluster={}={}", options_.node.name, peer_url_),
                 fmt::format("--initial-cluster-token={:x}", cluster_token)});
}

void EtcdProgram::start_learner(const fs::path& data_directory, const std::vector<MemberEntry>& members) {
  std::string initial_cluster = fmt::format("--initial-cluster={}={}", options_.node.name, peer_url_);
  // etcd matches the other members by URL, so their ids serve as names.
  for (const MemberEntry& member : std::span(members).subspan(1))
    initial_cluster += fmt::format(",{}={}", member.id, member.peer_url);
  start_process(data_directory, options_.client_listen_address, options_.peer_listen_address,
                {initial_cluster, "--initial-cluster-state=existing"});
}

EtcdEndpoint EtcdProgram::start_reader(const fs::path& data_directory, const fs::path& copy_directory,
                                       bool commits_whole_log) {
  stop_process();
  // --force-new-cluster rewrites the end of the log.
  fs::remove_all(copy_directory);
  fs::copy(data_directory, copy_directory, fs::copy_options::recursive);
  if (commits_whole_log && !write_commit_index(copy_directory, read_log_position(copy_directory).index))
    throw std::runtime_error("etcd's log is missing or damaged");
  start_process(copy_directory, options_.peer_listen_address, "127.0.0.1:0",
                {fmt::format("--initial-cluster={}={}", options_.node.name, peer_url_), "--force-new-cluster",
                 "--heartbeat-interval=5", "--election-timeout=25"});
  return {options_.peer_listen_address, options_.tls};
}

void EtcdProgram::limit_log_size() const {
  std::error_code ignored;
  if (fs::file_size(log_path_, ignored) > max_log_size) fs::resize_file(log_path_, 0, ignored);
}

std::string EtcdProgram::read_last_log_line() const {
  std::ifstream file(log_path_);
  std::string last_line;
  for (std::string line; std::getline(file, line);) last_line = std::move(line);
  return last_line;
}

std::string EtcdProgram::make_url(const std::string& address) const {
  return (options_.tls ? "https://" : "http://") + address;
}

void EtcdProgram::start_process(const fs::path& data_directory, const std::string& client_listen_address,
                                const std::string& peer_listen_address,
                                const std::vector<std::string>& mode_arguments) {
  std::vector<std::string> arguments{
      path_, "--name=" + options_.node.name, "--data-dir=" + data_directory.string(),
      "--listen-client-urls=" + make_url(client_listen_address),
      "--advertise-client-urls=" +
          make_url(options_.node.get_advertised_address(options_.client_listen_address)),
      "--listen-peer-urls=" + make_url(peer_listen_address), "--initial-advertise-peer-urls=" + peer_url_,
      "--heartbeat-interval=50", "--election-timeout=300", "--pre-vote",
      // The check refuses any change until all members have been up for 5 s.
      "--strict-reconfig-check=false", "--auto-compaction-mode=revision", "--auto-compaction-retention=1000",
      "--snapshot-count=5000", fmt::format("--max-txn-ops={}", max_etcd_operation_count),
      "--max-request-bytes=10485760", "--logger=zap", "--log-level=warn"};
  // A repeated flag replaces the earlier value.
  arguments.insert(arguments.end(), mode_arguments.begin(), mode_arguments.end());
  if (options_.tls) add_tls_arguments(arguments, *options_.tls);
  limit_log_size();
  // A proxy in the environment is meant for the webhook. etcd would use it to reach its peers and itself.
  process_.emplace(arguments, log_path_, std::vector<std::string>{"no_proxy=*", "NO_PROXY=*"});
}

}  // namespace tracksplit
