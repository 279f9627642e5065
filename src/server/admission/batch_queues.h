// Collects the mutations of one record while a batch of them is being processed, to form the next batch.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "server/service/leader_context.h"

namespace shoal {

struct QueuedRequest {
  pb::SetRequest request;
  std::vector<Bytes> payloads;
  Timestamp priority = 0;
  Promise<pb::SetResponse> response;
  MonotonicTime call_start_time;
  std::uint32_t attempt_count = 0;  // For the processor.
};

// Never empty. The oldest request is first.
using RequestBatch = std::vector<std::shared_ptr<QueuedRequest>>;

class BatchQueues {
 public:
  // The requests whose response it does not set are offered again. Calls for one key never overlap.
  using Processor = std::function<Task<>(RequestBatch)>;

  BatchQueues(LeaderContext& context, Processor process_batch)
      : context_(context), process_batch_(std::move(process_batch)) {}

  [[nodiscard]] bool empty() const { return queues_.empty(); }
  [[nodiscard]] bool contains(const std::string& key) const { return queues_.contains(key); }

  // Returns kUnavailable after kMaxQueueWait. The request may then still take effect.
  Task<pb::SetResponse> submit_request(std::string key, pb::SetRequest request, std::vector<Bytes> payloads);

 private:
  // By priority and arrival index.
  using Queue = std::map<std::pair<Timestamp, std::uint64_t>, std::shared_ptr<QueuedRequest>>;

  Task<> process_queue(std::string key);

  LeaderContext& context_;
  Processor process_batch_;
  std::map<std::string, Queue> queues_;
  std::uint64_t arrival_count_ = 0;
  TaskScope tasks_;
};

}  // namespace shoal
