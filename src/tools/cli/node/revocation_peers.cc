#include "tools/cli/node/revocation_peers.h"

#include <algorithm>
#include <random>

namespace shoal {
namespace {

constexpr std::size_t kSampledServerCount = 3;

void add_member_addresses(const google::protobuf::RepeatedPtrField<pb::MemberStatus>& members,
                          std::vector<Address>& addresses) {
  for (const pb::MemberStatus& member : members) addresses.push_back(member.member().address());
}

}  // namespace

std::vector<Address> list_revocation_peers(const StorageServer& server) {
  const pb::NodeStatus status = server.get_status();
  const auto& config_addresses = status.config_membership().addresses();
  std::vector<Address> addresses(config_addresses.begin(), config_addresses.end());
  add_member_addresses(status.replica().members(), addresses);
  return addresses;
}

std::vector<Address> list_revocation_peers(const ConfigServer& server) {
  std::vector<Address> addresses;
  add_member_addresses(server.get_status().replica().members(), addresses);
  if (const std::optional<pb::ClusterStatus> cluster = server.get_cluster_status()) {
    std::vector<Address> live_addresses;
    for (const pb::ServerStatus& status : cluster->servers()) {
      if (status.is_alive()) live_addresses.push_back(status.server().address());
    }
    std::ranges::sample(live_addresses, std::back_inserter(addresses), kSampledServerCount,
                        std::mt19937(std::random_device()()));
  }
  return addresses;
}

}  // namespace shoal
