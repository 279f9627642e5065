#include "tools/admin/client_eviction.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/runtime/async.h"

namespace shoal {
namespace {

// Returns the longest cache lifetime of the replies.
Task<Result<Duration>> call_all_owners(Router& router, pb::SetRequest request) {
  std::vector<SetId> set_ids;
  std::vector<Task<Result<std::vector<SetReply>>>> calls;
  for (auto& [set_id, slots] : router.get_layout().get_slot_map().group_by_owner(kAllSlots)) {
    set_ids.push_back(set_id);
    calls.push_back(router.call_owners(std::move(slots), request));
  }
  const auto results = co_await await_all(router.get_loop(), std::move(calls));
  Duration cache_lifetime{};
  std::vector<SetId> failed_ids;
  Error last_error;
  for (std::size_t index = 0; index < results.size(); ++index) {
    if (!results[index]) {
      failed_ids.push_back(set_ids[index]);
      last_error = results[index].error();
      continue;
    }
    for (const SetReply& reply : *results[index])
      cache_lifetime = std::max<Duration>(cache_lifetime, reply.response.cache_lifetime_ms() * 1ms);
  }
  if (failed_ids.empty()) co_return cache_lifetime;
  co_return make_error(last_error.code, "failed_sets={}: {}", fmt::join(failed_ids, ","),
                       last_error.to_string());
}

}  // namespace

Task<Status> evict_client(Router& router, std::uint64_t client_id) {
  pb::SetRequest request;
  request.set_evict_client(client_id);
  SHOAL_CO_ASSIGN(const Duration cache_lifetime, co_await call_all_owners(router, request));
  co_await sleep_for(router.get_loop(), cache_lifetime);
  request.set_release_evicted_client(client_id);
  co_return to_status(co_await call_all_owners(router, request));
}

}  // namespace shoal
