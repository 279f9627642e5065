#include "server/admission/batch_queues.h"

#include <absl/cleanup/cleanup.h>

#include "routing/call_age.h"
#include "server/admission/record_queues.h"

namespace shoal {
namespace {

// Proposing one batch occupies the event loop for a few milliseconds.
constexpr std::size_t kMaxBatchRequestCount = 512;

}  // namespace

Task<pb::SetResponse> BatchQueues::submit_request(std::string key, pb::SetRequest request,
                                                  std::vector<Bytes> payloads) {
  const Queue::key_type order(context_.get_priority(request), ++arrival_count_);
  const Promise<pb::SetResponse> response(context_.loop);
  const MonotonicTime call_start_time = context_.loop.now() - get_call_age(request);
  const auto [queue, is_new] = queues_.try_emplace(key);
  queue->second[order] = std::make_shared<QueuedRequest>(
      QueuedRequest{std::move(request), std::move(payloads), order.first, response, call_start_time});
  const absl::Cleanup leave_queue = [&] {
    if (const auto current = queues_.find(key); current != queues_.end()) current->second.erase(order);
  };
  if (is_new) tasks_.spawn(process_queue(key));
  Timer timer(context_.loop);
  timer.start(kMaxQueueWait,
              [&response] { response.set_value(make_reply(ErrorCode::kUnavailable).response); });
  co_return co_await response.get_future();
}

Task<> BatchQueues::process_queue(std::string key) {
  const Queue& queue = queues_.at(key);
  while (true) {
    RequestBatch batch;
    for (const auto& [order, item] : queue) {
      if (!item->response.has_value()) batch.push_back(item);
      if (batch.size() == kMaxBatchRequestCount) break;
    }
    if (batch.empty()) break;
    co_await process_batch_(std::move(batch));
  }
  queues_.erase(key);
}

}  // namespace shoal
