// Takes the place of the server in launcher and fault tests. It accepts a node's command line, and executes
// the text of each StatusRequest as a command before it replies.

#include <fcntl.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <list>
#include <map>
#include <nlohmann/json.hpp>
#include <sstream>

#include "base/core/process_usage.h"
#include "base/net/event_loop.h"
#include "base/net/socket.h"
#include "protocol/peer/link_messages.h"

namespace tracksplit {
namespace {

struct Tick {
  static constexpr MessageType type = 999;
  uint64_t sequence = 0;
};

class Probe {
 public:
  explicit Probe(std::map<std::string, std::string> flags) : flags_(std::move(flags)) {
    std::filesystem::current_path(flags_.at("--data-directory"));
    for (const char* flag : {"--listen", "--client-listen"}) {
      if (!flags_.contains(flag)) continue;
      listeners_.push_back(
          loop_.listen(flags_[flag], [this](auto connection) { add_peer(std::move(connection), false); }));
    }
    loop_.on_signal(SIGTERM, [this] { loop_.stop(); });
  }

  void run() { loop_.run(); }

 private:
  struct Peer {
    std::unique_ptr<Connection> connection;
    bool sends_ticks = false;
    uint64_t sent_count = 0;
    uint64_t received_count = 0;
  };

  void add_peer(std::unique_ptr<Connection> connection, bool sends_ticks) {
    const auto peer = peers_.insert(peers_.end(), Peer{std::move(connection), sends_ticks});
    peer->connection->set_handlers(
        {.on_frame = [this, peer](const Frame& frame) { handle_frame(*peer, frame); },
         .on_close =
             [this, peer](const std::string&) {
               closed_count_ += peer->sends_ticks ? 1 : 0;
               peers_.erase(peer);
             }});
  }

  void handle_frame(Peer& peer, const Frame& frame) {
    if (frame.type == Tick::type) {
      peer.sends_ticks = true;
      has_lost_tick_ |= decode<Tick>(frame.body).sequence != peer.received_count++;
      ++received_count_;
      return;
    }
    execute_command(decode<StatusRequest>(frame.body).channel);
    const nlohmann::json status{{"is_ready", true},
                                {"is_leader", flags_["--name"] == "coordinator-0"},
                                {"flags", flags_},
                                {"received_count", received_count_},
                                {"closed_count", closed_count_},
                                {"has_lost_tick", has_lost_tick_},
                                {"allocation_error", allocation_error_},
                                {"free_size", std::filesystem::space(".").available},
                                {"work_slowdown", read_work_slowdown()}};
    peer.connection->send(StatusReply{status.dump()});
  }

  void execute_command(const std::string& command) {
    std::string verb;
    std::string first;
    std::string second;
    off_t number = 0;
    std::istringstream(command) >> verb >> first >> second >> number;
    const auto open_first = [&](int flags) {
      return UniqueDescriptor(check_system_call(open(first.c_str(), flags, 0600), command));
    };
    if (verb == "connect") add_peer(loop_.connect(first), true);
    if (verb == "disconnect") peers_.remove_if([](const Peer& peer) { return peer.sends_ticks; });
    if (verb == "write")
      check_system_call(pwrite(open_first(O_WRONLY | O_CREAT).get(), second.data(), second.size(), number),
                        command);
    if (verb == "allocate")
      allocation_error_ = posix_fallocate(open_first(O_WRONLY | O_CREAT).get(), 0, std::stol(second));
    if (verb == "append")
      allocation_error_ =
          write(open_first(O_WRONLY | O_CREAT | O_APPEND).get(), second.data(), second.size()) < 0 ? errno
                                                                                                   : 0;
    if (verb == "truncate") open_first(O_WRONLY | O_TRUNC);
    if (verb == "sync") check_system_call(fdatasync(open_first(O_RDONLY).get()), command);
    if (verb == "rename") std::filesystem::rename(first, second);
    if (verb == "remove") std::filesystem::remove(first);
    if (verb == "exit") {
      std::cerr << "the probe exits on request" << std::endl;
      _exit(std::stoi(first));
    }
    if (verb == "compute") {
      const Duration end_time =
          read_process_usage(getpid()).cpu_time + std::chrono::milliseconds(std::stoi(first));
      while (read_process_usage(getpid()).cpu_time < end_time) continue;
    }
  }

  static double read_work_slowdown() {
    double factor = 0;
    if (const char* path = std::getenv("TRACKSPLIT_SYNTHETIC_SLOWDOWN_FILE")) {
      std::ifstream(path).read(reinterpret_cast<char*>(&factor), sizeof(factor));
    }
    return factor;
  }

  std::map<std::string, std::string> flags_;
  EventLoop loop_;
  std::vector<std::unique_ptr<Listener>> listeners_;
  std::list<Peer> peers_;
  uint64_t received_count_ = 0;
  uint64_t closed_count_ = 0;
  int allocation_error_ = 0;
  bool has_lost_tick_ = false;
  PeriodicTimer tick_timer_{loop_, 2ms, [this] {
                              for (Peer& peer : peers_) {
                                if (peer.sends_ticks) peer.connection->send(Tick{peer.sent_count++});
                              }
                            }};
};

}  // namespace
}  // namespace tracksplit

int main(int argc, char** argv) {
  // Stands for the etcd member. It has no parent-death signal, so only the launcher can end it.
  if (std::string_view(argv[1]) == "coordinator" && fork() == 0) {
    for (;;) pause();
  }
  std::map<std::string, std::string> flags;
  for (int index = 2; index + 1 < argc; index += 2) flags[argv[index]] = argv[index + 1];
  tracksplit::Probe(std::move(flags)).run();
}
