#include "rpc/credentials.h"

#include "base/runtime/whole_file.h"
#include "support/result_matchers.h"
#include "support/temporary_directory.h"
#include "unit/rpc/test_authority.h"

namespace shoal {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kCertificateStart = "-----BEGIN CERTIFICATE-----";

class CredentialFileTest : public ::testing::Test {
 protected:
  void SetUp() override { ASSERT_THAT(create_authority_file(authority_path_), IsOk()); }

  TemporaryDirectory directory_;
  fs::path authority_path_ = directory_.get_path() / "authority.pem";
  fs::path credential_path_ = directory_.get_path() / "credential.pem";
};

TEST_F(CredentialFileTest, IssuesEveryRoleInAPrivateFile) {
  for (const char* name : {"read-only-client", "root-squash-client", "client", "server", "administrator"}) {
    ASSERT_THAT(issue_credential_file(authority_path_, *parse_role(name), credential_path_), IsOk());
    EXPECT_EQ(get_role_name(TlsContext::load_file(credential_path_)->get_role()), name);
  }
  for (const fs::path& path : {authority_path_, credential_path_}) {
    EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  }
  EXPECT_THAT(parse_role("root"), IsError(ErrorCode::kInvalidArgument, "expected one of read-only-client, "));
}

TEST_F(CredentialFileTest, NeverOverwritesTheAuthority) {
  const std::string pem = *read_whole_file(authority_path_, kMiB);
  EXPECT_EQ(create_authority_file(authority_path_).code(), ErrorCode::kExists);
  EXPECT_THAT(issue_credential_file(authority_path_, Role::kClient, authority_path_),
              IsError(ErrorCode::kInvalidArgument, "is the authority file"));
  EXPECT_EQ(*read_whole_file(authority_path_, kMiB), pem);
}

TEST_F(CredentialFileTest, RefusesMissingAndSwappedFiles) {
  EXPECT_THAT(TlsContext::load_file(credential_path_), IsError(ErrorCode::kNotFound, "credential.pem"));
  EXPECT_THAT(TlsContext::load_file(authority_path_),
              IsError(ErrorCode::kInvalidArgument, "authority.pem: found 1 PEM certificates, expected 2"));
  ASSERT_THAT(issue_credential_file(authority_path_, Role::kAdministrator, credential_path_), IsOk());
  EXPECT_THAT(issue_credential_file(credential_path_, Role::kServer, directory_.get_path() / "server.pem"),
              IsError(ErrorCode::kInvalidArgument, "invalid authority file"));
}

TEST(CredentialTest, RefusesMalformedText) {
  const std::string pem = TestAuthority().issue_pem(Role::kClient);
  const std::string other_pem = TestAuthority().issue_pem(Role::kClient);
  const std::string certificates = pem.substr(pem.find(kCertificateStart));
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"", "no unencrypted PEM private key"},
      {certificates, "no unencrypted PEM private key"},
      {pem.substr(0, pem.size() - 100), "found 1 PEM certificates"},
      {other_pem.substr(0, other_pem.find(kCertificateStart)) + certificates,
       "does not match the certificate"},
      {pem.substr(0, pem.rfind(kCertificateStart)) + other_pem.substr(other_pem.rfind(kCertificateStart)),
       "not signed by the authority"},
  };
  for (const auto& [text, expected] : cases) {
    EXPECT_THAT(TlsContext::parse_credential(text), IsError(ErrorCode::kInvalidArgument, expected));
  }
}

TEST(CredentialTest, AcceptsCrlf) {
  std::string text;
  for (const char character : TestAuthority().issue_pem(Role::kClient)) {
    if (character == '\n') text += '\r';
    text += character;
  }
  EXPECT_THAT(TlsContext::parse_credential(text), IsOk());
}

}  // namespace
}  // namespace shoal
