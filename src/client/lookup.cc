#include "client/lookup.h"

#include <absl/strings/str_split.h>

#include "client/client.h"
#include "layout/protocol_limits.h"

namespace shoal {

Task<Result<pb::Outcome>> fetch_entry(Session& session, const Location& location) {
  SHOAL_CO_TRY(validate_name(location.name));
  while (true) {
    pb::SetRequest request;
    *request.mutable_lookup() = session.make_entry_name(location);
    const Slot slot = get_entry_slot(request.lookup());
    SetReply reply = co_await session.router.call_slot(slot, std::move(request));
    if (reply.get_code() == ErrorCode::kDirectoryIsWide) {
      session.record_wide_directory(location.directory_id);
      continue;
    }
    pb::Outcome& outcome = *reply.response.mutable_outcome();
    session.set_hint(location, outcome.has_entry() ? &outcome.entry() : nullptr);
    SHOAL_CO_TRY(reply.get_status());
    co_return std::move(outcome);
  }
}

Task<Result<pb::Attributes>> fetch_attributes(Session& session, InodeId inode_id) {
  pb::SetRequest request;
  request.set_get_attributes(inode_id);
  SetReply reply = co_await session.router.call_slot(get_slot(inode_id), std::move(request));
  SHOAL_CO_TRY(reply.get_status());
  co_return std::move(*reply.response.mutable_outcome()->mutable_attributes());
}

Task<Result<Attributes>> Client::lookup(Location location) {
  for (InodeId missing_inode_id = 0;;) {
    SHOAL_CO_ASSIGN(const pb::Outcome outcome, co_await fetch_entry(*session_, location));
    if (outcome.has_attributes()) co_return session_->import_attributes(outcome.attributes());
    const InodeId inode_id = outcome.entry().inode_id();
    if (inode_id == missing_inode_id) {
      co_return make_error(ErrorCode::kCorruption, "an entry names inode {}, which does not exist", inode_id);
    }
    Result<Attributes> attributes = co_await get_attributes(inode_id);
    if (attributes ? attributes->link_count != 0 : attributes.code() != ErrorCode::kNotFound)
      co_return attributes;
    // The name was removed or replaced between the two requests.
    missing_inode_id = inode_id;
  }
}

Task<Result<Attributes>> Client::lookup_path(std::string path) {
  const std::vector<std::string> names = absl::StrSplit(path, '/', absl::SkipEmpty());
  if (names.empty()) co_return co_await get_attributes(kRootInodeId);
  Result<Attributes> attributes = Attributes{.inode_id = kRootInodeId, .mode = S_IFDIR};
  for (const std::string& name : names) {
    if (!S_ISDIR(attributes->mode)) co_return ErrorCode::kNotDirectory;
    attributes = co_await lookup({attributes->inode_id, name});
    SHOAL_CO_TRY(attributes);
  }
  co_return attributes;
}

Task<Result<Attributes>> Client::get_attributes(InodeId inode_id) {
  SHOAL_CO_ASSIGN(const pb::Attributes attributes, co_await fetch_attributes(*session_, inode_id));
  co_return session_->import_attributes(attributes);
}

Task<Result<Attributes>> Client::get_permissions(InodeId inode_id) {
  pb::SetRequest request;
  request.set_get_permissions(inode_id);
  const SetReply reply = co_await session_->router.call_slot(get_slot(inode_id), std::move(request));
  SHOAL_CO_TRY(reply.get_status());
  co_return session_->import_attributes(reply.response.outcome().attributes());
}

Task<Result<std::vector<std::optional<Attributes>>>> Client::get_many_attributes(
    std::vector<InodeId> inode_ids) {
  const auto add_inode = [](pb::SetRequest& request, InodeId inode_id) {
    request.mutable_get_many_attributes()->add_inode_ids(inode_id);
  };
  absl::flat_hash_map<InodeId, Attributes> found;
  std::multimap<Slot, InodeId> batch;
  for (const InodeId& inode_id : inode_ids) {
    batch.emplace(get_slot(inode_id), inode_id);
    if (std::ssize(batch) < kMaxBatchItemCount && &inode_id != &inode_ids.back()) continue;
    SHOAL_CO_ASSIGN(const auto replies, co_await session_->router.call_item_owners(batch, {}, add_inode));
    for (const SetReply& reply : replies) {
      for (const pb::Attributes& attributes : reply.response.many_attributes()) {
        found.emplace(attributes.inode_id(), session_->import_attributes(attributes));
      }
    }
    batch.clear();
  }
  std::vector<std::optional<Attributes>> results;
  for (const InodeId inode_id : inode_ids) {
    // The batch omits locked inodes too.
    Result<Attributes> attributes =
        found.contains(inode_id) ? found[inode_id] : co_await get_attributes(inode_id);
    if (!attributes && attributes.code() != ErrorCode::kNotFound) co_return attributes.error();
    results.push_back(attributes ? std::optional(*attributes) : std::nullopt);
  }
  co_return results;
}

}  // namespace shoal
