#include "rpc/admission_queue.h"

namespace shoal {

void AdmissionQueue::add_flow(FlowId flow_id, VirtualTime finish_time, std::size_t size) {
  classes_[flow_id.transfer_class].sizes[{finish_time, flow_id.connection_id}] = size;
}

void AdmissionQueue::remove_flow(FlowId flow_id, VirtualTime finish_time) {
  classes_[flow_id.transfer_class].sizes.erase({finish_time, flow_id.connection_id});
}

std::optional<AdmissionQueue::FlowId> AdmissionQueue::find_next_flow(std::size_t limit_bytes) {
  std::optional<TransferClass> earliest_class;
  for (const TransferClass transfer_class : kTransferClasses) {
    const ClassState& state = classes_[transfer_class];
    if (state.sizes.empty()) continue;
    const auto& [position, size] = *state.sizes.begin();
    if (state.admitted_bytes == 0 || state.admitted_bytes + size <= reserve_bytes_)
      return FlowId{position.second, transfer_class};
    if (!earliest_class || position < classes_[*earliest_class].sizes.begin()->first)
      earliest_class = transfer_class;
  }
  if (!earliest_class) return std::nullopt;
  const auto& [position, size] = *classes_[*earliest_class].sizes.begin();
  if (admitted_bytes_ + size > limit_bytes) return std::nullopt;
  return FlowId{position.second, *earliest_class};
}

void AdmissionQueue::admit_first_flow(TransferClass transfer_class) {
  std::size_t flow_count = 0;
  for (const ClassState& state : classes_.values) flow_count += state.sizes.size();
  ClassState& state = classes_[transfer_class];
  const std::size_t size = state.sizes.begin()->second;
  state.sizes.erase(state.sizes.begin());
  state.admitted_bytes += size;
  admitted_bytes_ += size;
  virtual_time_ += (size + flow_count - 1) / flow_count;
}

void AdmissionQueue::release_bytes(TransferClass transfer_class, std::size_t size) {
  classes_[transfer_class].admitted_bytes -= size;
  admitted_bytes_ -= size;
}

}  // namespace shoal
