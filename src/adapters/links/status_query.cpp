#include "adapters/links/status_query.h"

#include <fmt/format.h>

#include "protocol/client/client_messages.h"

namespace tracksplit {

StatusQuery::StatusQuery(Runtime& runtime, const std::string& address, const StatusRequest& request,
                         Duration timeout, Handler on_result)
    : connection_(runtime.connect(address)),
      timer_(runtime.create_timer([this, timeout] {
        finish_query({.error = fmt::format("no status reply within {} ms", timeout / 1ms)});
      })),
      on_result_(std::move(on_result)) {
  connection_->set_handlers({
      .on_frame =
          [this](const Frame& frame) {
            if (frame.type == StatusReply::type)
              return finish_query({.json = decode<StatusReply>(frame.body).json});
            if (frame.type == Error::type) finish_query({.error = decode<Error>(frame.body).message});
          },
      .on_close = [this](const std::string& reason) { finish_query({.error = reason}); },
  });
  connection_->send(request);
  timer_->start_at(runtime.now() + timeout);
}

void StatusQuery::finish_query(StatusResult result) {
  connection_.reset();
  timer_.reset();
  std::exchange(on_result_, nullptr)(std::move(result));
}

}  // namespace tracksplit
