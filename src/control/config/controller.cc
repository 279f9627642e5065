#include "control/config/controller.h"

#include <fmt/ranges.h>

#include "control/config/admin_changes.h"
#include "control/config/cluster_status.h"
#include "control/config/leader_announcer.h"
#include "control/config/legacy/unrepaired_revival.h"
#include "control/config/membership_changes.h"
#include "control/config/reconciler.h"
#include "control/config/space_planner.h"
#include "control/config/stop_check.h"
#include "protocol/outcome.h"
#include "rpc/message_codec.h"

namespace shoal {
namespace {

// Silence is not an event, so passes also run on a timer.
constexpr Duration kMaxPassInterval = 500ms;

// True if the controller may have to act on `current` at once.
bool is_significant(const pb::Heartbeat* previous, const pb::Heartbeat& current) {
  return previous == nullptr || previous->server().member_id() != current.server().member_id() ||
         previous->replica().role() != current.replica().role() ||
         previous->replica().converged_version() != current.replica().converged_version();
}

void log_change(spdlog::logger& logger, const pb::ConfigurationChange& change) {
  logger.info("configuration: version={} changed_server_count={} finished_move_count={} new_move_count={}",
              change.version(), change.servers_size() + change.removed_server_names_size(),
              change.finished_move_source_ids_size(), change.moves_size());
  for (const pb::SetRecord& set : change.sets()) {
    std::vector<std::string_view> names;
    for (const pb::RaftMember& member : set.members()) names.emplace_back(member.name());
    logger.info("configuration: set_id={} members=[{}] is_initialized={} is_converged={} is_draining={}",
                set.id(), fmt::join(names, ","), set.is_initialized(), is_converged(set), set.is_draining());
  }
}

}  // namespace

Controller::Controller(Transport& transport, Replica& replica, ConfigStore& store, ControllerOptions options)
    : transport_(transport),
      loop_(transport.get_loop()),
      replica_(replica),
      store_(store),
      configuration_(store.get_configuration()),
      options_(std::move(options)),
      monitor_(loop_, configuration_, options_.liveness_timeout),
      clock_(loop_, monitor_),
      updater_(transport, store, monitor_),
      rebalancer_(transport, store, monitor_, options_, [this] { request_pass(); }),
      recovery_(transport, store, options_.repair_volume),
      leader_balancer_(loop_, monitor_),
      store_membership_(transport, replica),
      pass_requested_(loop_) {
  tasks_.spawn(run_passes());
  tasks_.spawn(update_monitor_periodically());
  tasks_.spawn(store_high_water_marks_periodically());
  tasks_.spawn(announce_leader_periodically(transport, monitor_, replica.get_leader_address()));
}

void Controller::start_request(pb::ConfigRequest request, ConnectionId connection_id, Responder responder) {
  tasks_.spawn(serve_request(std::move(request), connection_id, std::move(responder)));
}

void Controller::handle_change(const pb::ConfigurationChange& change) {
  log_change(loop_.get_logger(), change);
  updater_.request_push();
  request_pass();
}

std::optional<pb::ClusterStatus> Controller::get_cluster_status() const {
  if (!monitor_.has_complete_view()) return std::nullopt;
  return build_status();
}

pb::ClusterStatus Controller::build_status() const {
  pb::ClusterStatus status = build_cluster_status(monitor_, rebalancer_.get_move_progress());
  clock_.add_clock_offsets(status);
  rebalancer_.add_warnings(status);
  store_membership_.add_warnings(status);
  loss_checker_.describe_status(status);
  if (configuration_.get_volume().has_recovery() || has_unrepaired_revival(monitor_)) {
    status.set_is_serving(false);
    status.set_recovery_progress(recovery_.describe_progress());
    status.add_warnings("the volume serves no client until its recovery ends: " + status.recovery_progress());
  }
  if (const Status checked = store_.get_rollback_detector().check_no_rollback(); !checked) {
    status.set_is_store_rolled_back(true);
    status.add_warnings(checked.error().message);
  }
  return status;
}

Task<> Controller::serve_request(pb::ConfigRequest request, ConnectionId connection_id, Responder responder) {
  pb::ConfigResponse response;
  const Status status = co_await execute_request(request, connection_id, response);
  set_status(*response.mutable_outcome(), status);
  if (response.config_version() == 0) response.set_config_version(configuration_.get_version());
  if (status) *response.mutable_config_membership() = describe_config_membership(replica_, configuration_);
  responder(encode_message(response));
}

Task<Status> Controller::execute_request(const pb::ConfigRequest& request, ConnectionId connection_id,
                                         pb::ConfigResponse& response) {
  while (!request.has_heartbeat() && !monitor_.has_complete_view()) {
    co_await sleep_for(loop_, options_.batch_interval);
  }
  SHOAL_CO_TRY(co_await replica_.confirm_leadership());
  monitor_.update_time();
  switch (request.operation_case()) {
    case pb::ConfigRequest::kHeartbeat:
      co_return handle_heartbeat(request.heartbeat(), connection_id, response);
    case pb::ConfigRequest::kGetStatus:
      *response.mutable_status() = build_status();
      *response.mutable_status()->mutable_config_replica() = replica_.get_status();
      co_return {};
    case pb::ConfigRequest::kCheckStop: {
      // Such a change may make a member of a spare that has been reserved since it was asked.
      while (running_change_count_ > 0) co_await sleep_for(loop_, options_.batch_interval);
      const auto& names = request.check_stop().server_names();
      co_return check_stop(monitor_, replica_.get_status(), {names.begin(), names.end()});
    }
    case pb::ConfigRequest::kSetConfigServers:
      co_return co_await store_membership_.change_members(request.set_config_servers(), request.dry_run());
    case pb::ConfigRequest::kExportBackup:
      response.set_backup(configuration_.encode());
      co_return {};
    default: {
      ++running_change_count_;
      const Status status = co_await execute_change(request, response);
      --running_change_count_;
      co_return status;
    }
  }
}

Status Controller::handle_heartbeat(const pb::Heartbeat& heartbeat, ConnectionId connection_id,
                                    pb::ConfigResponse& response) {
  const bool needs_pass = is_significant(monitor_.find_heartbeat(heartbeat.server().name()), heartbeat);
  SHOAL_TRY(monitor_.record_heartbeat(heartbeat, connection_id));
  store_.get_rollback_detector().record_heartbeat(configuration_, heartbeat);
  if (needs_pass) request_pass();
  *response.mutable_update() = updater_.make_reply(heartbeat);
  clock_.update_median();
  response.mutable_update()->set_cluster_time(clock_.get_time_ns());
  response.mutable_update()->set_successor_id(
      leader_balancer_.take_successor_id(heartbeat.server().member_id()));
  return {};
}

Task<Status> Controller::execute_change(const pb::ConfigRequest& request, pb::ConfigResponse& response) {
  const std::set<std::string> reserved_names = co_await fetch_reserved_spares(transport_, monitor_, request);
  const SetId drained_id = request.drain_set().cancel() ? kNoSet : request.drain_set().set_id();
  UsageSample sample;
  if (drained_id != kNoSet) {
    std::set<SetId> draining_ids{drained_id};
    for (const auto& [set_id, set] : configuration_.get_sets()) {
      if (set.is_draining()) draining_ids.insert(set_id);
    }
    sample = co_await rebalancer_.sample_slot_usage(std::move(draining_ids));
    if (request.drain_set().allows_unmeasured()) sample.unmeasured_bytes = 0;
  }
  Status status = co_await store_.commit_change([&](pb::ConfigurationChange& change) -> Status {
    response.Clear();
    if (const pb::AppliedRequest* applied = configuration_.find_applied_request(request.request_id())) {
      response.set_config_version(applied->version());
      *response.mutable_plan() = applied->plan();
      return {};
    }
    pb::ConfigurationChange planned = change;
    SHOAL_TRY(plan_admin_change(monitor_, request, loop_.generate_random() | 1U, planned));
    if (drained_id != kNoSet) {
      const SpacePlanner planner(monitor_, &sample.usage);
      SHOAL_TRY(planner.check_slots_fit(configuration_, drained_id, /*unmeasured_bytes=*/0));
      const Status worst_case = planner.check_slots_fit(configuration_, drained_id, sample.unmeasured_bytes);
      if (!worst_case && sample.is_progressing) {
        return make_error(ErrorCode::kBusy, "measuring set {}: unmeasured_bytes={}", drained_id,
                          sample.unmeasured_bytes);
      }
      SHOAL_TRY(worst_case);
    }
    if (request.has_revive_set()) {
      planned.mutable_sets(0)->mutable_revival()->set_known_committed_index(
          updater_.get_committed_index(*configuration_.find_set(planned.sets(0).id())));
    }
    *response.mutable_plan() = describe_change(configuration_, planned);
    SHOAL_TRY(check_no_reserved_member(response.plan(), reserved_names));
    if (request.dry_run()) {
      response.set_config_version(configuration_.get_version());
      return {};
    }
    SHOAL_TRY(check_dry_run_plan(store_.get_dry_run_plans(), request, response.plan()));
    change = std::move(planned);
    response.set_config_version(change.version());
    if (request.request_id() != 0) {
      pb::AppliedRequest& applied = *change.add_applied_requests();
      applied.set_request_id(request.request_id());
      applied.set_version(change.version());
      *applied.mutable_plan() = response.plan();
    }
    return {};
  });
  if (status && request.dry_run()) {
    status = co_await store_.commit_dry_run_plan(
        describe_dry_run(response.config_version(), request, response.plan()));
  }
  if (!status) response.Clear();
  co_return status;
}

void Controller::request_pass() {
  is_pass_requested_ = true;
  pass_requested_.notify_all();
}

Task<> Controller::run_passes() {
  std::string last_failure;
  while (true) {
    co_await sleep_for(loop_, options_.batch_interval);
    if (!is_pass_requested_) co_await pass_requested_.wait_for(kMaxPassInterval);
    is_pass_requested_ = false;
    const Status status = co_await run_pass();
    const std::string failure = status ? "" : status.error().to_string();
    if (std::exchange(last_failure, failure) != failure && !status) {
      loop_.get_logger().warn("the controller is waiting: {}", failure);
    }
  }
}

Task<Status> Controller::run_pass() {
  monitor_.update_time();
  SHOAL_CO_TRY(co_await store_.commit_change([this](pb::ConfigurationChange& change) {
    plan_registrations(monitor_, options_.liveness_timeout + options_.replacement_delay, change);
    return Status();
  }));
  monitor_.remove_obsolete_reports();
  if (!configuration_.has_volume()) co_return {};
  if (configuration_.get_volume().is_reconciling()) {
    co_return co_await reconcile_with_sets(transport_, store_, monitor_);
  }
  updater_.refresh_usage();
  loss_checker_.follow_heartbeats();
  SHOAL_CO_TRY(co_await store_.commit_change([this](pb::ConfigurationChange& change) {
    if (has_unrepaired_revival(monitor_))
      plan_recovery(configuration_, loop_.generate_random() | 1U, /*checks_all_files=*/true, change);
    plan_set_repairs(monitor_, options_.replacement_delay, change);
    return Status();
  }));
  recovery_.follow_configuration();
  co_return co_await rebalancer_.run_pass();
}

// A pass can wait for seconds, during which the metrics and the moves still read the monitor.
Task<> Controller::update_monitor_periodically() {
  while (true) {
    co_await sleep_for(loop_, kMaxPassInterval);
    monitor_.update_time();
  }
}

Task<> Controller::store_high_water_marks_periodically() {
  while (true) {
    co_await sleep_for(loop_, options_.high_water_mark_interval);
    // The next period repeats a failed attempt.
    static_cast<void>(co_await updater_.store_high_water_marks());
  }
}

}  // namespace shoal
