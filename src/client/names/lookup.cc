#include "client/names/lookup.h"

#include <absl/strings/str_split.h>

#include "client/cache/leased_entries.h"
#include "client/client.h"
#include "client/data/write_queue.h"
#include "protocol/protocol_limits.h"

namespace shoal {
namespace {

Task<> fetch_entry_lease(Session& session, Location location) {
  static_cast<void>(co_await fetch_entry(session, location, LookupPurpose::kPrefetch));
}

Result<Attributes> import_permissions(Session& session, const pb::Outcome& outcome, LeaseRef lease) {
  SHOAL_TRY(to_status(outcome));
  Attributes attributes = session.import_attributes(outcome.attributes());
  attributes.lease = std::move(lease);
  return attributes;
}

}  // namespace

Task<Result<pb::Outcome>> fetch_entry(Session& session, const Location& location, LookupPurpose purpose) {
  SHOAL_CO_TRY(validate_name(location.name));
  if (std::optional<pb::Outcome> leased = find_leased_entry(session, location)) {
    session.set_hint(location, leased->has_entry() ? &leased->entry() : nullptr);
    if (!leased->has_entry()) co_return ErrorCode::kNotFound;
    co_return *std::move(leased);
  }
  while (true) {
    pb::SetRequest request;
    *request.mutable_lookup() = session.make_entry_name(location);
    const ShortLeaseCache::RequestStart start = session.short_leases.start_read(request);
    request.set_leases_missing_name(purpose == LookupPurpose::kPrefetch);
    if (purpose == LookupPurpose::kRemoval) {
      request.set_opener_session_id(0);
      request.clear_wants_short_lease();
    }
    const Slot slot = get_entry_slot(request.lookup());
    const std::uint64_t watch_sequence =
        purpose == LookupPurpose::kAny ? session.watches.add_lookup_interest(request) : 0;
    auto [outcome, is_cached, entry_lease, content_reply] =
        co_await session.leases.read(slot, std::move(request));
    if (get_error_code(outcome) == ErrorCode::kDirectoryIsWide) {
      session.record_wide_directory(location.directory_id);
      continue;
    }
    if (is_cached) {
      outcome.clear_attributes();
    } else {
      session.short_leases.record_lookup(location, outcome, start);
      session.watches.record_lookup(watch_sequence, outcome.attributes(), content_reply);
      if (get_error_code(outcome) == ErrorCode::kNotFound) count_missing_name(session, location.directory_id);
      if (outcome.has_entry() && purpose != LookupPurpose::kRemoval)
        session.walks.count_fetched_entry(location);
    }
    session.set_hint(location, outcome.has_entry() ? &outcome.entry() : nullptr);
    SHOAL_CO_TRY(to_status(outcome));
    co_return std::move(outcome);
  }
}

Task<Result<pb::Attributes>> fetch_attributes(Session& session, InodeId inode_id, bool is_hot,
                                              LeaseRef* lease) {
  if (const pb::Attributes* leased = is_hot ? nullptr : session.short_leases.find_attributes(inode_id))
    co_return *leased;
  if (const std::shared_ptr<ReadLease> cached =
          session.leases.try_read({.inode_id = inode_id, .operation = pb::SetRequest::kGetAttributes},
                                  session.move_listener != nullptr)) {
    SHOAL_CO_TRY(to_status(cached->reply.response.outcome()));
    if (lease != nullptr) *lease = {cached};
    co_return cached->reply.response.outcome().attributes();
  }
  pb::SetRequest request;
  request.set_get_attributes(inode_id);
  request.set_watches_moves(session.move_listener != nullptr);
  const auto start = session.short_leases.start_read(request);
  LeaseCache::Answer answer = co_await session.leases.read(get_slot(inode_id), std::move(request), is_hot);
  SHOAL_CO_TRY(to_status(answer.outcome));
  if (!answer.is_cached) session.short_leases.record_attributes(answer.outcome, start);
  if (lease != nullptr) *lease = std::move(answer.lease);
  co_return std::move(*answer.outcome.mutable_attributes());
}

void Client::prefetch_entry(Location location) {
  if (session_->short_leases.is_enabled())
    session_->start_prefetch(fetch_entry_lease(*session_, std::move(location)));
}

Task<Result<Attributes>> Client::lookup(Location location) {
  SHOAL_CO_ASSIGN(const Resolved resolved, co_await look_up(std::move(location), true));
  co_return resolved.attributes;
}

Task<Result<Resolved>> Client::resolve(Location location) { return look_up(std::move(location), false); }

Task<Result<Resolved>> Client::look_up(Location location, bool needs_directory_times) {
  // Under a stream of renames onto the name, each file is replaced before its attributes can be read.
  constexpr int kMaxAttemptCount = 4;
  if (const std::optional<MonotonicTime> request_time = session_->walks.prepare_lookup(location))
    co_await session_->walks.batches.wait_for_batch(*request_time);
  InodeId missing_inode_id = 0;
  for (int attempt_count = 1;; ++attempt_count) {
    const Result<pb::Outcome> found = co_await fetch_entry(*session_, location);
    SHOAL_CO_TRY(found);
    const pb::Outcome& outcome = *found;
    session_->walks.record_lookup(location, outcome.entry().inode_id());
    if (outcome.has_attributes()) {
      const Attributes attributes = session_->import_attributes(outcome.attributes());
      if (!attributes.is_wide || !needs_directory_times) co_return Resolved{attributes, !attributes.is_wide};
    }
    const InodeId inode_id = outcome.entry().inode_id();
    if (inode_id == missing_inode_id) {
      co_return make_error(ErrorCode::kCorruption, "an entry names inode {}, which does not exist", inode_id);
    }
    const bool is_complete = needs_directory_times || !S_ISDIR(outcome.entry().file_type());
    const Result<Attributes> attributes =
        co_await (is_complete ? get_attributes(inode_id) : get_permissions(inode_id));
    if (attributes && (attributes->link_count != 0 || attempt_count >= kMaxAttemptCount))
      co_return Resolved{*attributes, is_complete};
    if (!attributes && attributes.code() != ErrorCode::kNotFound) co_return attributes.error();
    // The name was removed or replaced between the two requests, or a revival has left it without a link.
    if (!attributes) missing_inode_id = inode_id;
  }
}

Task<Result<Resolved>> Client::resolve_dangling_name(Location location) {
  SHOAL_CO_ASSIGN(const pb::Outcome outcome, co_await fetch_entry(*session_, location));
  Attributes attributes{
      .inode_id = outcome.entry().inode_id(), .mode = outcome.entry().file_type(), .link_count = 1};
  // The name may have been replaced since its lookup.
  const Result<Attributes> existing = co_await get_attributes(attributes.inode_id);
  if (existing) co_return Resolved{*existing, true};
  if (existing.code() != ErrorCode::kNotFound) co_return existing.error();
  if (S_ISDIR(attributes.mode)) attributes.parent_id = location.directory_id;
  co_return Resolved{attributes, true};
}

Task<Result<Attributes>> Client::lookup_path(std::string path) {
  const std::vector<std::string> names = absl::StrSplit(path, '/', absl::SkipEmpty());
  if (names.empty()) co_return co_await get_attributes(get_root_id());
  InodeId directory_id = get_root_id();
  for (const std::string& name : std::span(names).first(names.size() - 1)) {
    SHOAL_CO_ASSIGN(const pb::Outcome outcome, co_await fetch_entry(*session_, {directory_id, name}));
    if (!S_ISDIR(outcome.entry().file_type())) co_return ErrorCode::kNotDirectory;
    directory_id = outcome.entry().inode_id();
  }
  co_return co_await lookup({directory_id, names.back()});
}

Task<Result<Attributes>> Client::get_attributes(InodeId inode_id) {
  SHOAL_CO_TRY(co_await flush_buffered_writes(*session_, inode_id));
  DirectoryTimes& times = session_->directory_times;
  // A change during this call may follow the end of a sole writer's lease.
  const std::optional<pb::Decision> last_change = times.find_last_change(inode_id);
  LeaseRef lease;
  SHOAL_CO_ASSIGN(const pb::Attributes fetched,
                  co_await fetch_attributes(*session_, inode_id, false, &lease));
  Attributes attributes = session_->import_attributes(fetched);
  attributes.lease = std::move(lease);
  attributes.has_exact_times = times.is_sufficient(fetched, last_change);
  if (last_change) add_directory_change(fetched, *last_change, attributes);
  co_return attributes;
}

Task<Result<Attributes>> Client::complete_times(Attributes attributes) {
  if (attributes.has_exact_times) co_return std::move(attributes);
  const InodeId directory_id = attributes.inode_id;
  const LeasedRead read{.inode_id = directory_id, .operation = pb::SetRequest::kGetExactTimes};
  const bool uses_proxy = session_->directory_times.may_use_proxy(directory_id) &&
                          session_->leases.history.is_probably_shared(
                              {.inode_id = directory_id, .operation = pb::SetRequest::kGetAttributes});
  Task<SetReply> call = uses_proxy
                            ? session_->leases.read_shared(read)
                            : session_->router.call_slot(get_slot(directory_id), make_owner_request(read));
  const SetReply reply = co_await call;
  SHOAL_CO_TRY(reply.get_status());
  session_->directory_times.record_poll(directory_id, reply.response.is_shared());
  const pb::Outcome& outcome = reply.response.outcome();
  Attributes completed = session_->import_attributes(outcome.attributes());
  add_directory_change(outcome.attributes(), outcome.decision(), completed);
  co_return completed;
}

bool Client::has_leased_attributes(InodeId directory_id) {
  DirectoryTimes& times = session_->directory_times;
  const pb::Attributes* leased = find_leased_directory(*session_, directory_id);
  return leased != nullptr && times.is_sufficient(*leased, times.find_last_change(directory_id));
}

Task<Result<Attributes>> Client::get_permissions(InodeId inode_id) {
  if (const pb::Attributes* leased = session_->short_leases.find_attributes(inode_id))
    return make_ready_task<Result<Attributes>>(session_->import_attributes(*leased));
  const std::shared_ptr<ReadLease> lease =
      session_->leases.try_read({.inode_id = inode_id, .operation = pb::SetRequest::kGetPermissions},
                                session_->move_listener != nullptr);
  if (!lease) return fetch_permissions(inode_id);
  return make_ready_task(import_permissions(*session_, lease->reply.response.outcome(), {lease}));
}

Task<Result<Attributes>> Client::fetch_permissions(InodeId inode_id) {
  pb::SetRequest request;
  request.set_get_permissions(inode_id);
  request.set_watches_moves(session_->move_listener != nullptr);
  const auto start = session_->short_leases.start_read(request);
  const LeaseCache::Answer answer = co_await session_->leases.read(get_slot(inode_id), std::move(request));
  if (!answer.is_cached && to_status(answer.outcome))
    session_->short_leases.record_attributes(answer.outcome, start);
  co_return import_permissions(*session_, answer.outcome, answer.lease);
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
        if (attributes.directory().spread() != pb::SPREAD_WIDE)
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
