// The directories that recent path walks have entered. Client::resolve answers from the same read leases, at
// several times the cost (journal/publish-cost.md).
#pragma once

#include "base/common/generation_cache.h"
#include "client/client.h"

namespace shoal::posix {

class LeasedDirectories {
 public:
  explicit LeasedDirectories(Client& client) : client_(client) {}

  // Returns what Client::resolve would, or null. The pointer is valid until the next call.
  const Attributes* find_directory(const Location& location);
  // `directory` is the result of Client::resolve. It is kept only if leases cover its name and permissions.
  void add_directory(const Location& location, const Attributes& directory);

 private:
  struct Item {
    Location location;
    Attributes directory;
    LeaseRef entry_lease;
    MonotonicTime expiry_time;
  };

  Client& client_;
  GenerationCache<std::uint64_t, Item> items_{1024};  // By name hash.
};

}  // namespace shoal::posix
