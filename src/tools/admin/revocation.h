// Reads and changes the revocation list, by asking every server. It needs no configuration leader.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/runtime/task.h"
#include "rpc/revocation_list.h"

namespace shoal {

struct RevocationTargets {
  std::vector<Address> config_addresses;
  std::vector<Address> storage_addresses;
  Duration timeout{};  // For each call.
};

struct CredentialUsage {
  std::set<std::string> hosts;  // Those with a connection to a server.
  std::uint64_t connection_count = 0;
  std::uint64_t server_count = 0;  // The servers whose own credential it is.
};

struct CredentialSurvey {
  RevocationList revocations;
  std::map<CredentialIdentity, CredentialUsage> usages;
  std::map<Address, Error> failures;
};

struct RevocationChange {
  pb::Revocation::Kind kind = pb::Revocation::CREDENTIAL;
  std::string name;
  bool is_revoked = true;
  bool is_dry_run = false;
  // The fields below apply only with is_revoked.
  std::size_t max_host_count = 0;
  bool allows_unused_name = false;
  bool allows_unreachable_servers = false;
};

struct RevocationResult {
  std::set<std::string> disconnected_hosts;
  std::map<Address, Error> failures;  // These servers fetch the change from the others later.
};

// Both fail with kUnavailable unless a majority of the configuration servers, or of the storage servers,
// succeeds.
Task<Result<CredentialSurvey>> survey_credentials(Transport& transport, RevocationTargets targets);
// Fails with kNotPermitted, and changes nothing, if it would exclude a server, the caller, or more than
// `change` allows.
Task<Result<RevocationResult>> change_revocation(Transport& transport, RevocationTargets targets,
                                                 RevocationChange change);

}  // namespace shoal
