#include "config/server_updater.h"

#include "config/membership_changes.h"
#include "rpc/message_codec.h"

namespace shoal {

ServerUpdater::ServerUpdater(Transport& transport, ConfigStore& store, const ServerMonitor& monitor)
    : transport_(transport),
      store_(store),
      configuration_(store.get_configuration()),
      monitor_(monitor),
      pushed_version_(configuration_.get_layout().get_version()) {}

bool ServerUpdater::can_publish() const {
  return configuration_.has_volume() && !configuration_.get_volume().is_reconciling();
}

pb::ServerUpdate ServerUpdater::make_reply(const pb::Heartbeat& heartbeat) const {
  pb::ServerUpdate update;
  if (!can_publish()) return update;
  update.set_volume_id(configuration_.get_volume().id());
  *update.mutable_assignment() = make_server_assignment(configuration_, heartbeat);
  if (usage_) *update.mutable_usage() = *usage_;
  if (heartbeat.layout_version() < configuration_.get_layout().get_version()) {
    *update.mutable_layout_delta() = configuration_.get_layout().get_delta(heartbeat.layout_version());
  }
  for (const pb::RaftMember& member : update.assignment().set().members()) {
    pb::HighWaterMark mark = get_high_water_mark(member);
    if (mark.member_id() != 0) *update.add_high_water_marks() = std::move(mark);
  }
  return update;
}

void ServerUpdater::push_layout() {
  const VolumeLayout& layout = configuration_.get_layout();
  if (!can_publish() || layout.get_version() == pushed_version_) return;
  pb::NodeRequest request;
  pb::ServerUpdate& update = *request.mutable_update();
  update.set_volume_id(configuration_.get_volume().id());
  *update.mutable_layout_delta() = layout.get_delta(std::exchange(pushed_version_, layout.get_version()));
  refresh_usage();
  if (usage_) *update.mutable_usage() = *usage_;
  for (const auto& [name, report] : monitor_.get_reports()) {
    *update.mutable_assignment() = make_server_assignment(configuration_, report.heartbeat);
    transport_.push(report.connection_id, Service::kNode, encode_message(request));
  }
  transport_.get_loop().get_logger().info("pushed the layout: version={} message_count={} message_bytes={}",
                                          layout.get_version(), monitor_.get_reports().size(),
                                          request.ByteSizeLong());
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
    raise_high_water_mark(mark, report->second.heartbeat.high_water_mark());
  }
  return mark;
}

Task<Status> ServerUpdater::store_high_water_marks() {
  pb::HighWaterMarkList marks;
  for (const auto& [set_id, set] : configuration_.get_sets()) {
    for (const pb::RaftMember& member : set.members()) {
      const pb::HighWaterMark* stored = store_.find_high_water_mark(member.id());
      pb::HighWaterMark mark = stored == nullptr ? pb::HighWaterMark() : *stored;
      if (raise_high_water_mark(mark, get_high_water_mark(member))) *marks.add_marks() = std::move(mark);
    }
  }
  if (marks.marks().empty()) co_return {};
  co_return co_await store_.commit_high_water_marks(std::move(marks));
}

}  // namespace shoal
