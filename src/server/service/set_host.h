// The state machine of a storage server. A spare learns its set only when its replica joins a group, whose
// id is the set's, so the SetService is created then.
#pragma once

#include <memory>

#include "raft/replica.h"
#include "server/service/set_service.h"

namespace shoal {

class SetHost final : public StateMachine {
 public:
  SetHost(Transport& transport, VolumeLayout& layout, Store& store, Replica& replica)
      : transport_(transport), layout_(layout), store_(store), replica_(replica) {}

  // Creates the service if the replica has joined a group. Returns false if it has not.
  bool start_service() {
    if (service_) return true;
    const auto set_id = static_cast<SetId>(replica_.get_status().group_id());
    if (set_id == kNoSet) return false;
    service_ = SetService::create(set_id, transport_, layout_, store_, replica_);
    service_->load_state();
    return true;
  }

  [[nodiscard]] SetStatistics get_statistics() const {
    return service_ ? service_->get_statistics() : SetStatistics();
  }
  [[nodiscard]] ProjectStatistics collect_project_statistics() const {
    return service_ ? service_->collect_project_statistics() : ProjectStatistics();
  }

  void load_state() override {
    if (service_) service_->load_state();
  }
  bool prepare_command(const Bytes& command) override { return get_service().prepare_command(command); }
  std::any apply_command(const Bytes& command, std::span<const std::uint32_t> payload_sizes) override {
    return get_service().apply_command(command, payload_sizes);
  }
  void skip_ids(std::uint64_t id_count) override { get_service().skip_ids(id_count); }
  void start_leading() override { get_service().start_leading(); }
  void stop_leading() override { get_service().stop_leading(); }
  Task<> prepare_handover() override { return get_service().prepare_handover(); }
  void cancel_handover() override { get_service().cancel_handover(); }
  ClientTraffic measure_client_traffic() override {
    return service_ ? service_->measure_client_traffic() : ClientTraffic();
  }

 private:
  SetService& get_service() {
    SHOAL_CHECK(start_service());
    return *service_;
  }

  Transport& transport_;
  VolumeLayout& layout_;
  Store& store_;
  Replica& replica_;
  std::unique_ptr<SetService> service_;
};

}  // namespace shoal
