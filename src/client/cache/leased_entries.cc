#include "client/cache/leased_entries.h"

#include "client/names/directory_scan.h"
#include "protocol/protocol_limits.h"

namespace shoal {
namespace {

pb::Outcome make_outcome(const DirectoryContents::Target& target) {
  pb::Outcome outcome;
  if (target.inode_id == 0) return outcome;
  outcome.mutable_entry()->set_inode_id(target.inode_id);
  outcome.mutable_entry()->set_file_type(target.file_type);
  return outcome;
}

Task<> prefetch_listing(Session& session, InodeId directory_id) {
  static_cast<void>(co_await fetch_narrow_listing(session, directory_id));
}

}  // namespace

const pb::Attributes* find_leased_directory(Session& session, InodeId directory_id, LeaseRef* read_lease) {
  if (const pb::Attributes* attributes = session.short_leases.find_attributes(directory_id))
    return attributes;
  const std::shared_ptr<ReadLease> lease = session.leases.find_valid_lease(
      {.inode_id = directory_id, .operation = pb::SetRequest::kGetAttributes});
  if (!lease) return nullptr;
  if (read_lease != nullptr) *read_lease = {.lease = lease};
  return &lease->reply.response.outcome().attributes();
}

std::optional<pb::Outcome> find_leased_entry(Session& session, const Location& location) {
  if (const DirectoryContents::Target* target = session.short_leases.find_target(location))
    return make_outcome(*target);
  LeaseRef directory_lease;
  const pb::Attributes* directory = find_leased_directory(session, location.directory_id, &directory_lease);
  const DirectoryContents::Entries* entries =
      directory == nullptr ? nullptr : session.directories.find_entries(*directory);
  if (entries == nullptr) return std::nullopt;
  const auto entry = entries->find(location.name);
  if (entry == entries->end()) return pb::Outcome();
  // A lookup also returns a file's attributes, and the lease on an entry outlasts changes of the other ones.
  if (!S_ISDIR(entry->second.file_type) || !directory_lease.lease.expired()) return std::nullopt;
  return make_outcome(entry->second);
}

void count_missing_name(Session& session, InodeId directory_id) {
  const pb::Attributes* directory = find_leased_directory(session, directory_id);
  if (directory != nullptr && directory->has_directory() &&
      directory->directory().spread() == pb::SPREAD_NARROW &&
      session.directories.count_missing_name(*directory, session.get_loop().now())) {
    session.start_prefetch(prefetch_listing(session, directory_id));
  }
}

Task<Result<NarrowListing>> fetch_narrow_listing(Session& session, InodeId directory_id) {
  if (const pb::Attributes* directory = find_leased_directory(session, directory_id)) {
    if (std::optional<std::vector<DirectoryEntry>> entries = session.directories.find_listing(*directory))
      co_return NarrowListing{.entries = *std::move(entries)};
  }
  const LeasedRead read{.inode_id = directory_id, .operation = pb::SetRequest::kListNarrowDirectory};
  const pb::Attributes* shared = session.leases.find_shared_attributes(directory_id);
  const bool uses_proxy = shared != nullptr && shared->directory().spread() == pb::SPREAD_NARROW &&
                          shared->directory().entry_count() <= kEntryPageSize;
  Task<SetReply> call = uses_proxy
                            ? session.leases.read_shared(read)
                            : session.router.call_slot(get_slot(directory_id), make_owner_request(read));
  const SetReply reply = co_await call;
  SHOAL_CO_TRY(reply.get_status());
  const pb::ListingPage& page = reply.response.listing_page();
  if (page.has_snapshot_timestamp()) {
    co_return NarrowListing{.snapshot_timestamp = page.snapshot_timestamp(),
                            .snapshot_entry_count = page.snapshot_entry_count()};
  }
  NarrowListing listing;
  SHOAL_CO_TRY(append_entries(page, listing.entries));
  if (find_leased_directory(session, directory_id) != nullptr)
    session.directories.add_listing(directory_id, page.directory_version(), listing.entries);
  co_return std::move(listing);
}

}  // namespace shoal
