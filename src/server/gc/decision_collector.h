// Removes the record of a commit once every participant has resolved its intents. A record that needs an
// unreachable set stays, and delays no other.
#pragma once

#include <functional>
#include <optional>

#include "server/service/leader_context.h"

namespace shoal {

class DecisionCollector {
 public:
  using KeyRemover = std::function<Task<Status>(std::vector<std::string>)>;

  DecisionCollector(LeaderContext& context, KeyRemover remove_keys)
      : context_(context), remove_keys_(std::move(remove_keys)) {}

  // Visits each decision once, in batches. New decisions cannot keep it going.
  Task<Status> collect_decisions();

 private:
  struct Batch {
    std::vector<std::string> keys;
    std::multimap<Slot, pb::Resolution> resolutions;
    bool is_last = true;
  };

  Batch take_batch();
  Task<Status> send_resolutions(const Batch& batch);

  LeaderContext& context_;
  KeyRemover remove_keys_;
  DecisionId cursor_;
};

}  // namespace shoal
