#include "app/admin/clip_service.h"

#include <fmt/format.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "base/net/loop_thread.h"

namespace tracksplit {
namespace {

using nlohmann::json;

/// A clip takes up to four times its size in memory.
constexpr size_t thread_count = 2;
constexpr size_t max_pending_count = 8;
constexpr double max_time_s = 1e8;

Duration read_time(const json& body, const char* key) {
  const json value = body.value(key, json());
  if (!value.is_number() || value < 0 || value > max_time_s)
    throw std::invalid_argument(
        fmt::format("\"{}\": expected the seconds since the start of the recording", key));
  return std::chrono::round<Duration>(std::chrono::duration<double>(value.get<double>()));
}

}  // namespace

ClipRequest parse_clip_request(const json& body) {
  if (!body.is_object()) throw std::invalid_argument("the body must be a JSON object");
  for (const auto& [key, value] : body.items()) {
    if (key != "start_s" && key != "end_s" && key != "language")
      throw std::invalid_argument(fmt::format("unknown key {:?}; expected start_s, end_s and language", key));
  }
  const json language = body.value("language", json(""));
  if (!language.is_string()) throw std::invalid_argument(R"("language": expected a string)");
  ClipRequest request{read_time(body, "start_s"), read_time(body, "end_s"), language.get<std::string>()};
  if (request.end - request.start < min_clip_duration || request.end - request.start > max_clip_duration) {
    throw std::invalid_argument(fmt::format("end_s must be {} to {} s after start_s",
                                            to_seconds(min_clip_duration), max_clip_duration / 1s));
  }
  return request;
}

class ClipService::Impl {
 public:
  Impl(Runtime& runtime, const StoreConfigs& stores) : runtime_(runtime), stores_(stores) {}

  void start_clip(const json& recording, const ClipRequest& request,
                  const ClusterClient::Handler& on_result) {
    if (recording["is_stopped"] == true)
      return on_result(make_admin_error(AdminOutcome::conflict, stopped_channel_message));
    if (recording["state"] == "deleting")
      return on_result(make_admin_error(AdminOutcome::conflict, "the recording is being deleted"));
    if (pending_count_ >= max_pending_count) {
      return on_result(
          make_admin_error(AdminOutcome::capacity_exhausted,
                           fmt::format("max_pending_count={} clips are being cut", max_pending_count)));
    }
    ++pending_count_;
    const RecordingLocation location{recording["destination"], recording["directory"]};
    boost::asio::post(threads_, [=, this] {
      thread_local std::once_flag priority_flag;
      std::call_once(priority_flag, LoopThread::lower_thread_priority);
      runtime_.post([this, on_result, result = cut_clip(location, request)] {
        --pending_count_;
        on_result(result);
      });
    });
  }

 private:
  AdminResult cut_clip(const RecordingLocation& location, const ClipRequest& request) const {
    try {
      return {.file = Bytes::copy_from(make_clip(RecordingDirectory(stores_, location), request))};
    } catch (const std::invalid_argument& error) {
      return make_admin_error(AdminOutcome::invalid_request, error.what());
    } catch (const std::runtime_error& error) {
      return make_admin_error(AdminOutcome::unavailable, error.what());
    }
  }

  Runtime& runtime_;
  const ObjectStores stores_;
  size_t pending_count_ = 0;
  boost::asio::thread_pool threads_{thread_count};
};

ClipService::ClipService(Runtime& runtime, const StoreConfigs& stores)
    : impl_(std::make_unique<Impl>(runtime, stores)) {}

ClipService::~ClipService() = default;

void ClipService::create_clip(ClusterClient& cluster, const std::string& recording_id,
                              const ClipRequest& request, const ClusterClient::Handler& on_result) {
  cluster.access_resource({ResourceKind::recording, ResourceMethod::get, recording_id},
                          [=, this](AdminResult result) {
                            if (result.outcome != AdminOutcome::ok) return on_result(std::move(result));
                            impl_->start_clip(result.body, request, on_result);
                          });
}

}  // namespace tracksplit
