// Issues and replaces the credential files of a LocalCluster through the shoal executable.
#pragma once

#include "cluster/local_cluster.h"
#include "rpc/credentials.h"

namespace shoal {

// `stem` is "server", "administrator", "client", or the name of an issued credential.
class CredentialFiles {
 public:
  explicit CredentialFiles(const LocalCluster& cluster) : directory_(cluster.get_path() / "credentials") {}

  [[nodiscard]] std::filesystem::path get_path(const std::string& stem) const {
    return directory_ / (stem + ".pem");
  }

  [[nodiscard]] CredentialIdentity get_identity(const std::string& stem) const {
    return TlsContext::load_file(get_path(stem))->get_identity();
  }

  void issue_file(const std::string& role, const std::string& name) const {
    EXPECT_THAT(run_shoal({"credentials", "issue", "--authority", get_path("authority"), "--role", role,
                           "--name", name, get_path(name)}),
                Succeeds());
  }

  // Adds the authority "next-authority", which it creates on first use.
  void renew_file(const std::string& stem) const {
    const std::filesystem::path authority = get_path("next-authority");
    if (!std::filesystem::exists(authority)) {
      EXPECT_THAT(run_shoal({"credentials", "create-authority", authority}), Succeeds());
    }
    EXPECT_THAT(
        run_shoal({"credentials", "renew", "--authority", authority, get_path(stem), get_path("output")}),
        Succeeds());
    std::filesystem::rename(get_path("output"), get_path(stem));
  }

  void prune_file(const std::string& stem) const {
    EXPECT_THAT(run_shoal({"credentials", "prune", get_path(stem), get_path("output")}), Succeeds());
    std::filesystem::rename(get_path("output"), get_path(stem));
  }

 private:
  std::filesystem::path directory_;
};

}  // namespace shoal
