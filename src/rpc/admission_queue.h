// Decides which waiting transfer gets a server's budget next. Performs no I/O.
//
// A flow is the transfers of one class on one connection. Flows share the budget equally by bytes (weighted
// fair queuing), and the next transfer is never passed by smaller ones because it does not fit yet.
// Each class may also use a reserve, even beyond the budget. Requests that hold the whole budget while they
// wait for an independent request therefore cannot keep it out.
#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <array>
#include <optional>

#include "rpc/transport.h"

namespace shoal {

enum class TransferClass : std::uint8_t { kRequest, kIndependentRequest, kReply };
constexpr std::array kTransferClasses = {TransferClass::kRequest, TransferClass::kIndependentRequest,
                                         TransferClass::kReply};

template <typename T>
struct ByTransferClass {
  T& operator[](TransferClass key) { return values.at(static_cast<std::size_t>(key)); }
  std::array<T, kTransferClasses.size()> values{};
};

class AdmissionQueue {
 public:
  // The bytes that a flow would have received by now if it had always been waiting.
  using VirtualTime = std::uint64_t;

  struct FlowId {
    ConnectionId connection_id;
    TransferClass transfer_class;
  };

  explicit AdmissionQueue(std::size_t reserve_bytes) : reserve_bytes_(reserve_bytes) {}

  // Returns the position of a transfer of `size` bytes whose predecessor in its flow had `previous_time`.
  [[nodiscard]] VirtualTime compute_finish_time(VirtualTime previous_time, std::size_t size) const {
    return std::max(virtual_time_, previous_time) + size;
  }
  // A flow has at most one entry, which stands for its first transfer. Both functions are idempotent.
  void add_flow(FlowId flow_id, VirtualTime finish_time, std::size_t size);
  void remove_flow(FlowId flow_id, VirtualTime finish_time);

  // Returns the next entry, if it fits within `limit_bytes` or within its reserve.
  std::optional<FlowId> find_next_flow(std::size_t limit_bytes);
  // Removes the entry that find_next_flow returned, and charges its size.
  void admit_first_flow(TransferClass transfer_class);
  void release_bytes(TransferClass transfer_class, std::size_t size);

  [[nodiscard]] std::size_t get_admitted_bytes() const { return admitted_bytes_; }

 private:
  struct ClassState {
    absl::btree_map<std::pair<VirtualTime, ConnectionId>, std::size_t> sizes;
    std::size_t admitted_bytes = 0;
  };

  const std::size_t reserve_bytes_;
  ByTransferClass<ClassState> classes_;
  std::size_t admitted_bytes_ = 0;
  VirtualTime virtual_time_ = 0;
};

}  // namespace shoal
