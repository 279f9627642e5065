// The work of the configuration leader for one term: answers requests, and makes the changes that need no
// administrator. Destroying it cancels that work; the next leader continues from the configuration alone.
#pragma once

#include "base/runtime/async.h"
#include "control/config/cluster_clock.h"
#include "control/config/config_store.h"
#include "control/config/controller_options.h"
#include "control/config/leader_balancer.h"
#include "control/config/loss_checker.h"
#include "control/config/plan_checks.h"
#include "control/config/rebalancer.h"
#include "control/config/recovery.h"
#include "control/config/server_monitor.h"
#include "control/config/server_updater.h"
#include "control/config/store_membership.h"
#include "raft/replica.h"

namespace shoal {

class Controller {
 public:
  Controller(Transport& transport, Replica& replica, ConfigStore& store, ControllerOptions options);

  // Requires that the peer's role permits `request`.
  void start_request(pb::ConfigRequest request, ConnectionId connection_id, Responder responder);
  // Call after every change of the configuration.
  void handle_change(const pb::ConfigurationChange& change);
  // Empty until the servers have had time to report to this leader.
  [[nodiscard]] std::optional<pb::ClusterStatus> get_cluster_status() const;

 private:
  [[nodiscard]] pb::ClusterStatus build_status() const;
  Task<> serve_request(pb::ConfigRequest request, ConnectionId connection_id, Responder responder);
  Task<Status> execute_request(const pb::ConfigRequest& request, ConnectionId connection_id,
                               pb::ConfigResponse& response);
  Status handle_heartbeat(const pb::Heartbeat& heartbeat, ConnectionId connection_id,
                          pb::ConfigResponse& response);
  Task<Status> execute_change(const pb::ConfigRequest& request, pb::ConfigResponse& response);

  void request_pass();
  Task<> run_passes();
  Task<Status> run_pass();
  Task<> update_monitor_periodically();
  Task<> store_high_water_marks_periodically();

  Transport& transport_;
  EventLoop& loop_;
  Replica& replica_;
  ConfigStore& store_;
  const Configuration& configuration_;
  ControllerOptions options_;
  ServerMonitor monitor_;
  ClusterClock clock_;
  ServerUpdater updater_;
  Rebalancer rebalancer_;
  RecoveryRunner recovery_;
  LossChecker loss_checker_{transport_, store_, monitor_};
  LeaderBalancer leader_balancer_;
  StoreMembership store_membership_;
  int running_change_count_ = 0;
  bool is_pass_requested_ = false;
  Notifier pass_requested_;

  TaskScope tasks_;
};

}  // namespace shoal
