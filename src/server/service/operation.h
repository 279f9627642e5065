// The descriptors of a replica set's operations: one for each case of SetRequest.operation, defined in
// server/operations/, and one for each case of SetCommand.maintenance, defined in server/maintenance/.
#pragma once

#include <initializer_list>
#include <optional>
#include <span>

#include "base/runtime/task.h"
#include "rpc/transport.h"
#include "server/admission/space_cost.h"
#include "state/history/versioning_store.h"
#include "state/migration/move_state.h"
#include "state/namespace/inode_counting_store.h"
#include "state/namespace/read_set.h"

namespace shoal {

class SetLeader;
struct LeaderCall;

class RoleSet {
 public:
  constexpr RoleSet(std::initializer_list<Role> roles) {
    for (const Role role : roles) bits_ |= get_bit(role);
  }
  [[nodiscard]] constexpr bool contains(Role role) const { return (bits_ & get_bit(role)) != 0; }

 private:
  static constexpr unsigned get_bit(Role role) { return 1U << static_cast<unsigned>(role); }

  unsigned bits_ = 0;
};

constexpr RoleSet kServerRoles{Role::kServer};
constexpr RoleSet kAdministratorRoles{Role::kServer, Role::kAdministrator};
constexpr RoleSet kWriterRoles{Role::kServer, Role::kAdministrator, Role::kClient, Role::kRootSquashClient};
constexpr RoleSet kReaderRoles{Role::kServer, Role::kAdministrator, Role::kClient, Role::kRootSquashClient,
                               Role::kReadOnlyClient};

// Which of the fields `slot` and `slots` a request has.
enum class SlotScope : std::uint8_t {
  kOneSlot,  // `slot`, which is the result of Operation::get_slot.
  kSlotList,
  kSlotOrSlotList,
  kSet,  // Neither.
  kSetOrSlotList,
};

// The limits on the size of a request.
enum class SizeClass : std::uint8_t {
  kMetadata,        // A message of up to 4 MiB.
  kContent,         // Also at most one payload, of up to one chunk.
  kServerTransfer,  // Only the transport's limits.
};

struct ValidationContext {
  [[nodiscard]] std::size_t get_payload_size() const {
    return payloads.empty() ? 0 : payloads.front().size();
  }

  std::span<const Bytes> payloads;
  Timestamp wall_time = 0;
};

struct ReadContext {
  SetState& state;
  const MoveState& moves;
  pb::SetResponse& response;
};

struct ApplyContext {
  SetState& state;
  MoveState& moves;
  InodeCountingStore& inode_counter;
  VersioningStore& history;
  const pb::SetCommand& command;
  std::uint32_t payload_size = 0;  // Of the command's first payload.
  pb::SetResponse& response;
  pb::Outcome& outcome;  // That of `response`.
};

// A function that an operation does not need is null.
struct Operation {
  pb::SetRequest::OperationCase operation_case = pb::SetRequest::OPERATION_NOT_SET;

  // The roles that may send the request.
  RoleSet roles = {};
  // True if a read-only client may send this request, although `roles` lacks it.
  bool (*is_read_only)(const pb::SetRequest&) = nullptr;
  // True if only kAdministratorRoles may send this request, although `roles` has more.
  bool (*needs_administrator)(const pb::SetRequest&) = nullptr;
  // Replaces or refuses user and group id 0 in a valid request of a root-squashed client.
  Status (*squash_root)(pb::SetRequest&) = nullptr;

  SlotScope slot_scope = SlotScope::kOneSlot;
  Slot (*get_slot)(const pb::SetRequest&) = nullptr;  // Exactly with kOneSlot. The request may be invalid.

  bool needs_retry_id = false;  // A mutation of one slot, which takes effect once.
  SizeClass size_class = SizeClass::kMetadata;
  // Checks the operation's own fields, after everything above. The functions below rely on it.
  Status (*validate)(const pb::SetRequest&, const ValidationContext&) = nullptr;

  // Adds what `read` or `apply` reads. It must not read the Store.
  void (*add_reads)(const pb::SetRequest&, const SetState&, ReadSet&) = nullptr;
  // Adjusts the cost of the request's log entry, on a set that is short of space. Its class starts as
  // kNewData with a payload, as kRewrite with needs_retry_id, and otherwise as kCompletion.
  void (*classify_space)(const pb::SetRequest&, const SpaceContext&, SpaceCost&) = nullptr;
  // Returns the bytes of file content that the reply would have now, or an estimate for a listing, so that it
  // can be admitted before its content is read.
  Result<std::size_t> (*estimate_reply_size)(const pb::SetRequest&, SetState&) = nullptr;
  // True if the reply needs no admission whatever the state, although the operation has estimate_reply_size.
  bool (*has_small_reply)(const pb::SetRequest&) = nullptr;
  // Answers from the state, without changing or suspending.
  Status (*read)(const pb::SetRequest&, const ReadContext&) = nullptr;
  // Changes the state on every replica. It must be deterministic, and keep its effect for old command
  // versions.
  Status (*apply)(const pb::SetRequest&, const ApplyContext&) = nullptr;

  // The leader's work; see server/service/serving.h. An error becomes the reply's status, and success leaves
  // that unchanged. Null if any member answers the request, in SetService.
  Task<Status> (*serve)(SetLeader&, LeaderCall&) = nullptr;
};

// Work that only a leader proposes, and that therefore has no roles and no validation.
struct MaintenanceOperation {
  pb::SetCommand::MaintenanceCase operation_case = pb::SetCommand::MAINTENANCE_NOT_SET;
  // With another class, LeaderContext::propose can fail with kNoSpace.
  SpaceClass space_class = SpaceClass::kCompletion;
  void (*add_reads)(const pb::SetCommand&, ReadSet&) = nullptr;
  Status (*apply)(const pb::SetCommand&, const ApplyContext&) = nullptr;
};

std::span<const Operation* const> list_operations();
std::span<const MaintenanceOperation* const> list_maintenance_operations();

// Both return null if the message has no case that this release knows.
const Operation* find_operation(const pb::SetRequest& request);
const MaintenanceOperation* find_maintenance_operation(const pb::SetCommand& command);

ReadSet get_read_set(const SetState& state, const pb::SetRequest& request);
ReadSet get_read_set(const SetState& state, const pb::SetCommand& command);

}  // namespace shoal
