// The leases under which a kernel caches directories.
#include "base/runtime/async.h"
#include "client/client.h"
#include "client/session.h"

namespace shoal {
namespace {

Task<> acquire_lease(Session& session, Slot slot, pb::SetRequest request) {
  if (const LeaseRef held{session.leases.find_valid_lease(to_leased_read(request))}; !held.lease.expired())
    co_return co_await session.leases.renew_lease(held);
  co_await session.leases.read(slot, std::move(request), /*is_hot=*/true);
}

}  // namespace

NameLease Client::find_name_lease(const Location& location, InodeId directory_id) {
  const std::shared_ptr<ReadLease> permissions = session_->leases.find_valid_lease(
      {.inode_id = directory_id, .operation = pb::SetRequest::kGetPermissions});
  const std::shared_ptr<ReadLease> entry =
      session_->leases.find_valid_lease({location.directory_id, location.name, pb::SetRequest::kLookup,
                                         session_->make_entry_name(location).wide()});
  if (!permissions || !entry || entry->reply.response.outcome().entry().inode_id() != directory_id) return {};
  const pb::Attributes& attributes = permissions->reply.response.outcome().attributes();
  return {{entry}, {permissions}, attributes.mode(), attributes.uid(), attributes.gid()};
}

Task<> Client::request_name_lease(Location location, InodeId directory_id) {
  pb::SetRequest request;
  *request.mutable_lookup() = session_->make_entry_name(location);
  co_await acquire_lease(*session_, get_entry_slot(request.lookup()), request);
  request.set_get_permissions(directory_id);
  request.set_watches_moves(session_->move_listener != nullptr);
  co_await acquire_lease(*session_, get_slot(directory_id), request);
}

std::optional<LeasedDirectory> Client::find_directory_lease(InodeId directory_id) {
  if (const std::shared_ptr<ReadLease> lease = session_->leases.find_valid_lease(
          {.inode_id = directory_id, .operation = pb::SetRequest::kGetAttributes})) {
    return LeasedDirectory{session_->import_attributes(lease->reply.response.outcome().attributes()),
                           lease->get_expiry_time()};
  }
  MonotonicTime expiry_time;
  const pb::Attributes* leased = session_->short_leases.find_attributes(directory_id, &expiry_time);
  if (leased == nullptr) return std::nullopt;
  return LeasedDirectory{session_->import_attributes(*leased), expiry_time};
}

void Client::set_short_lease_listener(std::function<void(std::uint64_t)> listener) {
  session_->short_leases.listener = std::move(listener);
}

}  // namespace shoal
