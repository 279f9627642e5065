#include "rpc/credential_reloader.h"

#include "base/common/escape.h"
#include "base/runtime/async.h"
#include "base/runtime/reload_check.h"
#include "rpc/connection.h"

namespace shoal {

CredentialReloader::CredentialReloader(const TransportContext& context,
                                       std::function<void(const TlsContext&)> on_reload)
    : context_(context), on_reload_(std::move(on_reload)), reader_pool_(context.loop, "credential", 1, 0s) {
  tasks_.spawn(poll_file());
}

Task<> CredentialReloader::poll_file() {
  spdlog::logger& logger = context_.loop.get_logger();
  const std::string path = escape_name(context_.tls_context.get_path().native());
  std::string logged_problem;
  while (true) {
    co_await sleep_for(context_.loop, context_.options.credential_poll_interval);
    const Result<TlsContext> loaded = co_await read_file();
    const bool is_new = loaded && *loaded != context_.tls_context;
    const Status status = is_new ? check_replacement(*loaded) : to_status(loaded);
    const std::string problem = status ? "" : status.error().to_string();
    if (std::exchange(logged_problem, problem) != problem && !status)
      logger.warn("did not reload {}, and kept the current credential: {}", path, problem);
    if (!is_new || !status) continue;
    logger.info("reloaded {}: credential={} authority={}", path, loaded->get_identity().name,
                loaded->get_identity().authority);
    on_reload_(*loaded);
  }
}

Future<Result<TlsContext>> CredentialReloader::read_file() {
  const Promise<Result<TlsContext>> finished(context_.loop);
  auto result = std::make_shared<Result<TlsContext>>(context_.tls_context);
  reader_pool_.submit(
      [result] {
        const Status status = check_reloadable_path((*result)->get_path());
        *result = status ? (*result)->reload_file() : status.error();
      },
      [result, finished] { finished.set_value(*result); });
  return finished.get_future();
}

Status CredentialReloader::check_replacement(const TlsContext& replacement) const {
  if (const Role role = context_.tls_context.get_role(); replacement.get_role() != role) {
    return make_error(ErrorCode::kInvalidArgument, "the file has the role {}, expected {}",
                      get_role_name(replacement.get_role()), get_role_name(role));
  }
  // A received list is outdated while the servers refuse the current credential.
  if (context_.received_revocations.build_effective_list().size() == 0)
    SHOAL_TRY(context_.revocations->check_credential(replacement.get_identity()));
  for (const Connection* connection : context_.established_connections) {
    const std::string& authority = connection->get_peer_credential().authority;
    if (replacement.has_authority(authority)) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "the file lacks authority {}, which connected peers still use. `shoal credentials "
                      "renew` writes a file with both authorities",
                      authority);
  }
  return {};
}

}  // namespace shoal
