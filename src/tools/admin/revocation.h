// Reads and changes the revocation list, by asking every server. It needs no configuration leader.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/runtime/task.h"
#include "rpc/credentials.h"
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
  bool may_name_server = false;       // Only a connection shows the role of a revoked credential.
};

// Both fail with kUnavailable unless a majority of the configuration servers, or of the storage servers,
// succeeds.
Task<Result<CredentialSurvey>> survey_credentials(Transport& transport, TlsContext administrator,
                                                  RevocationTargets targets);
// Fails with kNotPermitted, and changes nothing, if it would exclude a server, the caller, or more than
// `change` allows. The revocation of an authority also signs all entries with the caller's new authority.
Task<Result<RevocationResult>> change_revocation(Transport& transport, TlsContext administrator,
                                                 RevocationTargets targets, RevocationChange change);

}  // namespace shoal
