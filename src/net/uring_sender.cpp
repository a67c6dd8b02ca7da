#include "net/uring_sender.h"

#include <system_error>

#include "core/check.h"

namespace tracksplit {

UringSender::UringSender(bool is_zero_copy) : is_zero_copy_(is_zero_copy) {
  io_uring_params parameters{
      .cq_entries = 16384,
      .flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN | IORING_SETUP_CQSIZE};
  if (const int result = io_uring_queue_init_params(max_batch_size, &ring_, &parameters); result < 0)
    throw std::system_error(-result, std::generic_category(), "io_uring_queue_init");
}

void UringSender::send_batch(std::span<const Request> requests) {
  const uint64_t first_id = next_id_;
  for (const Request& request : requests) {
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    io_uring_prep_sendmsg(entry, request.socket, request.message, MSG_DONTWAIT | MSG_NOSIGNAL);
    if (is_zero_copy_) entry->opcode = IORING_OP_SENDMSG_ZC;
    io_uring_sqe_set_data64(entry, next_id_++);
  }
  for (size_t pending_count = requests.size(); pending_count != 0;) {
    const int result = io_uring_submit_and_get_events(&ring_);
    TRACKSPLIT_CHECK(result >= 0 || result == -EINTR || result == -EAGAIN || result == -EBUSY);
    for (io_uring_cqe* completion = nullptr; io_uring_peek_cqe(&ring_, &completion) == 0;
         io_uring_cqe_seen(&ring_, completion)) {
      if ((completion->flags & IORING_CQE_F_NOTIF) != 0) {
        pinned_frames_.erase(completion->user_data);
        continue;
      }
      const Request& request = requests[completion->user_data - first_id];
      *request.sent_size = std::max(completion->res, 0);
      if ((completion->flags & IORING_CQE_F_MORE) != 0)
        pinned_frames_[completion->user_data] = *request.frames;
      --pending_count;
    }
  }
}

}  // namespace tracksplit
