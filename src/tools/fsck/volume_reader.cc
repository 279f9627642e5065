#include "tools/fsck/volume_reader.h"

#include "base/runtime/async.h"
#include "protocol/protocol_limits.h"
#include "state/namespace/keys.h"

namespace shoal::fsck {
namespace {

std::vector<SetId> list_sets(const VolumeLayout& layout) {
  std::vector<SetId> set_ids;
  for (const auto& [set_id, replica_set] : layout.get_sets()) {
    if (!replica_set.servers().empty()) set_ids.push_back(set_id);
  }
  return set_ids;
}

// A set that was removed meanwhile reads as empty.
Task<Result<pb::SetResponse>> call_set(Router& router, SetId set_id, pb::SetRequest request) {
  SetReply reply = co_await router.call_set(set_id, std::move(request));
  if (const Status status = reply.get_status(); !status && !router.get_layout().is_removed(set_id)) {
    co_return make_error(status.code(), "cannot read replica set {}: {}", set_id, status.error().to_string());
  }
  co_return std::move(reply.response);
}

Task<Status> scan_set(Router& router, SetId set_id, std::uint32_t page_size, const PageHandler& handle_page,
                      std::span<const Table> tables, std::string& next_key, MonotonicTime deadline) {
  while (!next_key.empty() && router.get_loop().now() < deadline) {
    const Table table = get_table(next_key);
    pb::SetRequest request;
    pb::ScanRecords& scan = *request.mutable_scan_records();
    scan.set_begin(next_key);
    scan.set_end(get_prefix_end(make_key(table)));
    scan.set_limit(page_size);
    SHOAL_CO_ASSIGN(const pb::SetResponse response, co_await call_set(router, set_id, std::move(request)));
    SHOAL_CO_TRY(co_await handle_page(set_id, response.records()));
    next_key = response.next_key();
    if (next_key.empty() && table != tables.back())
      next_key = make_key(*std::next(std::ranges::find(tables, table)));
  }
  co_return {};
}

}  // namespace

RouterOptions make_router_options(const VolumeLayout& layout, Duration request_timeout) {
  RouterOptions options{.request_timeout = request_timeout};
  for (const auto& [set_id, replica_set] : layout.get_sets()) {
    for (const pb::ServerEndpoint& server : replica_set.servers())
      options.seed_addresses.push_back(server.address());
  }
  return options;
}

Task<Result<SetDescriptions>> describe_sets(Router& router) {
  const std::vector<SetId> set_ids = list_sets(router.get_layout());
  pb::SetRequest request;
  request.mutable_describe_set();
  std::vector<Task<Result<pb::SetResponse>>> calls;
  calls.reserve(set_ids.size());
  for (const SetId set_id : set_ids) calls.push_back(call_set(router, set_id, request));
  const auto responses = co_await await_all(router.get_loop(), std::move(calls));
  SetDescriptions descriptions;
  for (std::size_t index = 0; index < set_ids.size(); ++index) {
    SHOAL_CO_TRY(responses[index]);
    if (responses[index]->has_description()) descriptions[set_ids[index]] = responses[index]->description();
  }
  co_return descriptions;
}

SlotSet get_owned_slots(const pb::SetIdentity& identity) {
  SlotSet slots;
  for (const pb::SlotAssignment& assignment : identity.assignments()) {
    if (assignment.set_id() == identity.set_id()) slots.add(Interval{assignment.begin(), assignment.end()});
  }
  return slots;
}

SlotSet get_revived_slots(const SetDescriptions& descriptions) {
  SlotSet slots;
  for (const auto& [set_id, description] : descriptions) {
    for (const pb::SlotLoss& loss : description.identity().slot_losses()) slots.add(SlotSet(loss.slots()));
    if (description.identity().has_lost_after()) slots.add(get_owned_slots(description.identity()));
  }
  return slots;
}

Task<Status> scan_volume(Router& router, std::uint32_t page_size, PageHandler handle_page,
                         std::span<const Table> tables) {
  ScanCursors next_keys;
  co_return to_status(co_await continue_scan(router, page_size, std::move(handle_page), tables, next_keys,
                                             MonotonicTime::max()));
}

Task<Result<bool>> continue_scan(Router& router, std::uint32_t page_size, PageHandler handle_page,
                                 std::span<const Table> tables, ScanCursors& next_keys,
                                 MonotonicTime deadline) {
  const std::vector<SetId> set_ids = list_sets(router.get_layout());
  std::vector<Task<Status>> scans;
  for (const SetId set_id : set_ids) {
    std::string& next_key = next_keys.try_emplace(set_id, make_key(tables.front())).first->second;
    scans.push_back(scan_set(router, set_id, page_size, handle_page, tables, next_key, deadline));
  }
  const auto statuses = co_await await_all(router.get_loop(), std::move(scans));
  for (const Status& status : statuses) SHOAL_CO_TRY(status);
  co_return std::ranges::all_of(set_ids, [&next_keys](SetId set_id) { return next_keys.at(set_id).empty(); });
}

Task<Result<std::map<InodeId, pb::Attributes>>> fetch_attributes(Router& router,
                                                                 std::vector<InodeId> inode_ids) {
  std::map<InodeId, pb::Attributes> attributes_by_id;
  if (inode_ids.empty()) co_return attributes_by_id;
  SlotSet slots;
  for (const InodeId inode_id : inode_ids) slots.add(get_slot(inode_id));
  const auto make_request = [&inode_ids](const SlotSet& owned_slots) {
    pb::SetRequest request;
    pb::InodeList& list = *request.mutable_get_many_attributes();
    for (const InodeId inode_id : inode_ids) {
      if (owned_slots.contains(get_slot(inode_id))) list.add_inode_ids(inode_id);
    }
    return request;
  };
  SHOAL_CO_ASSIGN(const std::vector<SetReply> replies, co_await router.call_owners(slots, make_request));
  for (const SetReply& reply : replies) {
    for (const pb::Attributes& attributes : reply.response.many_attributes()) {
      attributes_by_id[attributes.inode_id()] = attributes;
    }
  }
  co_return attributes_by_id;
}

Task<Result<pb::SetResponse>> scan_slot(Router& router, Slot slot, std::string begin, std::string end,
                                        std::uint32_t page_size) {
  pb::SetRequest request;
  request.mutable_scan_records()->set_begin(std::move(begin));
  request.mutable_scan_records()->set_end(std::move(end));
  request.mutable_scan_records()->set_limit(page_size);
  const SlotSet slots(Interval{slot, slot + 1});
  SHOAL_CO_ASSIGN(std::vector<SetReply> replies, co_await router.call_owners(slots, std::move(request)));
  co_return std::move(replies.front().response);
}

Task<Result<std::optional<pb::Attributes>>> fetch_stored_attributes(Router& router, InodeId inode_id) {
  const std::string key = make_inode_key(inode_id);
  SHOAL_CO_ASSIGN(const pb::SetResponse page,
                  co_await scan_slot(router, get_slot(inode_id), key, key + '\0'));
  pb::Inode inode;
  if (page.records().empty() || !inode.ParseFromString(page.records(0).value())) co_return std::nullopt;
  co_return std::optional(std::move(*inode.mutable_attributes()));
}

}  // namespace shoal::fsck
