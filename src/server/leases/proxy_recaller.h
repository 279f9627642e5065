// An owner's dealings with proxies: it renews their coverage, and delivers its recalls to them.
// coverage_ledger.h has the rules.
#pragma once

#include "server/leases/coverage_ledger.h"
#include "server/service/leader_context.h"

namespace shoal {

class ProxyRecaller {
 public:
  explicit ProxyRecaller(LeaderContext& context);

  // No coverage of the owned slots has a longer term.
  [[nodiscard]] Duration get_coverage_term() const;
  void record_acquisition();
  // The caller has confirmed the leadership.
  Status renew_coverage(SetId proxy_id, pb::Coverage& coverage);

  // Delivers the recall in the background. The parameters are those of CoverageLedger::add_recall.
  void start_recall(SetId proxy_id, pb::ReadRecall recall, MonotonicTime max_deadline, Duration silence);
  [[nodiscard]] Duration get_remaining_time(const LeaseKey& key) const {
    return ledger_.get_remaining_time(key, context_.loop.now());
  }
  Task<> wait_for_recalls(LeaseKey key);

 private:
  Task<> raise_coverage_term(Duration term);
  Task<> deliver_recall(CoverageLedger::RecallId id);
  Task<bool> call_proxy(SetId proxy_id, pb::ReadRecall recall);

  LeaderContext& context_;
  CoverageLedger ledger_;
  std::map<LeaseKey, std::weak_ptr<Notifier>> waiters_;
  TaskScope term_task_;
  TaskScope tasks_;
};

}  // namespace shoal
