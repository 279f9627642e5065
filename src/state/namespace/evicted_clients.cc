#include "state/namespace/evicted_clients.h"

#include "state/namespace/records.h"

namespace shoal {

Status EvictedClients::load() {
  client_ids_.clear();
  return scan_prefix(store_, make_key(Table::kEvictedClient),
                     [this](std::string_view key, std::string_view /*value*/) {
                       client_ids_.insert(read_big_endian<std::uint64_t>(key, 1));
                       return true;
                     });
}

Status EvictedClients::evict_client(std::uint64_t client_id) {
  if (client_ids_.size() >= kMaxClientCount && !client_ids_.contains(client_id))
    return make_error(ErrorCode::kOutOfRange, "the volume has reached its limit of {} evictions",
                      kMaxClientCount);
  add_client(client_id);
  return {};
}

void EvictedClients::add_client(std::uint64_t client_id) {
  if (client_ids_.insert(client_id).second) store_.put(make_key(Table::kEvictedClient, client_id), {});
}

Status EvictedClients::check_client(std::uint64_t client_id) const {
  if (!client_ids_.contains(client_id)) return {};
  return make_error(ErrorCode::kEvicted,
                    "an administrator has evicted client {:016x}; mount or connect again", client_id);
}

}  // namespace shoal
