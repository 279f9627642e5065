#include "control/config/server_updater.h"

#include "base/runtime/async.h"
#include "control/config/membership_changes.h"
#include "control/config/restored_sets.h"
#include "raft/high_water_mark.h"
#include "rpc/message_codec.h"

namespace shoal {
namespace {

// A whole layout for 1,000 servers is tens of megabytes. Sent at once, it would delay the store's own
// heartbeats beyond the election timeout.
constexpr std::size_t kMaxUnpausedPushBytes = 256 * kKiB;
constexpr Duration kPushPause = 1ms;

}  // namespace

ServerUpdater::ServerUpdater(Transport& transport, ConfigStore& store, const ServerMonitor& monitor)
    : transport_(transport),
      store_(store),
      configuration_(store.get_configuration()),
      monitor_(monitor),
      takeovers_(transport, monitor),
      pushed_version_(configuration_.get_layout().get_version()) {}

bool ServerUpdater::can_publish() const {
  return configuration_.has_volume() && !configuration_.get_volume().is_reconciling() &&
         store_.get_rollback_detector().check_no_rollback();
}

pb::ServerUpdate ServerUpdater::make_reply(const pb::Heartbeat& heartbeat) const {
  if (configuration_.get_volume().is_reconciling()) return make_reconciling_reply(monitor_, heartbeat);
  pb::ServerUpdate update;
  if (!can_publish()) return update;
  update.set_volume_id(configuration_.get_volume().id());
  update.set_incarnation_id(configuration_.get_volume().incarnation().id());
  *update.mutable_assignment() = make_server_assignment(monitor_, heartbeat);
  if (usage_) *update.mutable_usage() = *usage_;
  if (heartbeat.layout_version() < configuration_.get_layout().get_version()) {
    *update.mutable_layout_delta() = configuration_.get_layout().get_delta(heartbeat.layout_version());
  }
  takeovers_.add_redirects(update);
  for (const pb::RaftMember& member : update.assignment().set().members()) {
    pb::HighWaterMark mark = get_high_water_mark(member);
    if (mark.member_id() != 0) *update.add_high_water_marks() = std::move(mark);
  }
  return update;
}

void ServerUpdater::request_push() {
  if (push_task_.empty()) push_task_.spawn(push_layouts());
}

Task<> ServerUpdater::push_layouts() {
  co_await sleep_for(transport_.get_loop(), Duration::zero());  // Leaves the store's call stack.
  while (can_publish() && configuration_.get_layout().get_version() != pushed_version_)
    co_await push_layout();
}

Task<> ServerUpdater::push_layout() {
  const VolumeLayout& layout = configuration_.get_layout();
  pb::NodeRequest request;
  pb::ServerUpdate& update = *request.mutable_update();
  update.set_volume_id(configuration_.get_volume().id());
  *update.mutable_layout_delta() = layout.get_delta(std::exchange(pushed_version_, layout.get_version()));
  refresh_usage();
  if (usage_) *update.mutable_usage() = *usage_;

  const auto& reports = monitor_.get_reports();
  std::size_t message_count = 0;
  std::size_t unpaused_bytes = 0;
  for (auto position = reports.begin(); position != reports.end();) {
    const std::string name = position->first;
    *update.mutable_assignment() = make_server_assignment(monitor_, position->second.heartbeat);
    Message message = encode_message(request);
    unpaused_bytes += message.body.size();
    if (!position->second.heartbeat.is_relayed())
      transport_.push(position->second.connection_id, Service::kNode, std::move(message));
    ++message_count;
    if (unpaused_bytes >= kMaxUnpausedPushBytes) {
      unpaused_bytes = 0;
      co_await sleep_for(transport_.get_loop(), kPushPause);
    }
    position = reports.upper_bound(name);
  }
  transport_.get_loop().get_logger().info("pushed the layout: version={} message_count={} message_bytes={}",
                                          pushed_version_, message_count, request.ByteSizeLong());
}

void ServerUpdater::refresh_usage() {
  if (monitor_.has_complete_view()) usage_ = monitor_.get_volume_usage();
}

pb::HighWaterMark ServerUpdater::get_high_water_mark(const pb::RaftMember& member) const {
  pb::HighWaterMark mark;
  if (const pb::HighWaterMark* stored = store_.find_high_water_mark(member.id())) mark = *stored;
  const auto report = monitor_.get_reports().find(member.name());
  if (report != monitor_.get_reports().end() &&
      report->second.heartbeat.high_water_mark().member_id() == member.id()) {
    raft::raise_high_water_mark(mark, report->second.heartbeat.high_water_mark());
  }
  return mark;
}

std::uint64_t ServerUpdater::get_committed_index(const pb::SetRecord& set) const {
  std::uint64_t index = 0;
  for (const pb::RaftMember& member : set.members())
    index = std::max(index, get_high_water_mark(member).committed_index());
  return index;
}

Task<Status> ServerUpdater::store_high_water_marks() {
  pb::HighWaterMarkList marks;
  for (const auto& [set_id, set] : configuration_.get_sets()) {
    for (const pb::RaftMember& member : set.members()) {
      const pb::HighWaterMark* stored = store_.find_high_water_mark(member.id());
      pb::HighWaterMark mark = stored == nullptr ? pb::HighWaterMark() : *stored;
      if (raft::raise_high_water_mark(mark, get_high_water_mark(member)))
        *marks.add_marks() = std::move(mark);
    }
  }
  if (marks.marks().empty()) co_return {};
  co_return co_await store_.commit_high_water_marks(std::move(marks));
}

}  // namespace shoal
