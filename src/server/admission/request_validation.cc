#include "server/admission/request_validation.h"

#include <google/protobuf/io/coded_stream.h>

#include "protocol/file_cache_rules.h"
#include "server/admission/field_validation.h"
#include "server/service/operation.h"

namespace shoal {
namespace {

// Unknown fields are stored with their message, and a record must fit in a batch of a move.
constexpr std::size_t kMaxRequestSize = 4 * kMiB;
// Protobuf parses 100 levels by default, and unknown groups count.
constexpr int kMaxRequestDepth = 32;

Status authorize_request(const Operation& operation, const pb::SetRequest& request, Role role) {
  if (operation.roles.contains(role) &&
      (operation.needs_administrator == nullptr || kAdministratorRoles.contains(role) ||
       !operation.needs_administrator(request)))
    return {};
  if (role == Role::kReadOnlyClient && operation.roles.contains(Role::kClient)) {
    if (operation.is_read_only != nullptr && operation.is_read_only(request)) return {};
    return Error{ErrorCode::kReadOnly, "the client's credential is read-only"};
  }
  return make_error(ErrorCode::kAccessDenied, "the credential's role may not send the request: operation={}",
                    pb::SetRequest::descriptor()->FindFieldByNumber(operation.operation_case)->name());
}

Status validate_sizes(SizeClass size_class, const pb::SetRequest& request, const ValidationContext& context) {
  if (size_class == SizeClass::kServerTransfer) return {};
  SHOAL_TRY(validate_limit("message_size", request.ByteSizeLong(), kMaxRequestSize));
  if (context.payloads.empty()) return {};
  SHOAL_TRY(
      validate_limit("payload_count", context.payloads.size(), size_class == SizeClass::kContent ? 1 : 0));
  SHOAL_TRY(require(context.get_payload_size() != 0, "the payload is empty"));
  return validate_limit("payload_size", context.get_payload_size(), kChunkSize);
}

Status validate_lease_fields(const pb::SetRequest& request) {
  SHOAL_TRY(validate_limit("lease_release_count", request.lease_releases_size(), kMaxLeaseReleaseCount));
  const int sequence_count = request.watch_interest().sequences_size();
  const int inode_count =
      request.has_get_many_attributes() ? request.get_many_attributes().inode_ids_size() : 1;
  return require(!request.has_watch_interest() || sequence_count == inode_count,
                 "a watch_interest has one sequence for each inode: sequence_count={} inode_count={}",
                 sequence_count, inode_count);
}

Status validate_slots(const Operation& operation, const pb::SetRequest& request) {
  const SlotScope scope = operation.slot_scope;
  if (request.has_slots()) {
    SHOAL_TRY(require(scope != SlotScope::kOneSlot && scope != SlotScope::kSet,
                      "the operation takes no slot list"));
    return validate_slot_list(request.slots());
  }
  if (scope == SlotScope::kSet || scope == SlotScope::kSetOrSlotList)
    return require(!request.has_slot(), "a request to a set has no slot: slot={}", request.slot());
  SHOAL_TRY(require(scope != SlotScope::kSlotList, "the operation needs a slot list"));
  SHOAL_TRY(require(request.has_slot(), "the operation needs a slot"));
  if (scope == SlotScope::kSlotOrSlotList) return validate_limit("slot", request.slot(), kSlotCount - 1);
  const Slot expected_slot = operation.get_slot(request);
  return require(request.slot() == expected_slot,
                 "the slot is not that of the operation: slot={} expected_slot={}", request.slot(),
                 expected_slot);
}

}  // namespace

Status decode_request(const Bytes& bytes, pb::SetRequest& request) {
  google::protobuf::io::CodedInputStream stream(reinterpret_cast<const std::uint8_t*>(bytes.data()),
                                                static_cast<int>(bytes.size()));
  stream.SetRecursionLimit(kMaxRequestDepth);
  if (request.ParseFromCodedStream(&stream) && stream.ConsumedEntireMessage()) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "SetRequest is malformed or has more than {} levels: size={}", kMaxRequestDepth,
                    bytes.size());
}

Status validate_request(pb::SetRequest& request, std::span<const Bytes> payloads, Role role,
                        Timestamp wall_time) {
  const Operation* operation = find_operation(request);
  if (operation == nullptr)
    return Error{ErrorCode::kUnsupported, "the server does not know the request's operation"};
  const ValidationContext context{payloads, wall_time};
  SHOAL_TRY(authorize_request(*operation, request, role));
  SHOAL_TRY(validate_sizes(operation->size_class, request, context));
  SHOAL_TRY(validate_timestamp(std::max(request.clock(), request.retry_id().started_at()), context));
  SHOAL_TRY(require(operation->needs_retry_id ? request.retry_id().sequence() != 0 : !request.has_retry_id(),
                    "exactly a mutation of one slot has a retry id: has_retry_id={} sequence={}",
                    request.has_retry_id(), request.retry_id().sequence()));
  SHOAL_TRY(require(role == Role::kServer || request.lease_request().proxy_set_id() == kNoSet,
                    "only a server is a proxy: proxy_set_id={}", request.lease_request().proxy_set_id()));
  SHOAL_TRY(validate_lease_fields(request));
  SHOAL_TRY(validate_slots(*operation, request));
  if (operation->validate != nullptr) SHOAL_TRY(operation->validate(request, context));
  return role == Role::kRootSquashClient && operation->squash_root != nullptr
             ? operation->squash_root(request)
             : Status();
}

}  // namespace shoal
