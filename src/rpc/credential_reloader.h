// Polls the file of a transport's credential, so that a running process follows a replacement.
// A file that is malformed, or that would cut the process off from its peers, is logged once and not used. It
// is checked again at each poll.
#pragma once

#include <functional>
#include <string>

#include "base/runtime/task_scope.h"
#include "rpc/transport_context.h"

namespace shoal {

class CredentialReloader {
 public:
  // Requires that the credential was loaded from a file. `on_reload` replaces context.tls_context.
  CredentialReloader(const TransportContext& context, std::function<void(const TlsContext&)> on_reload);

 private:
  Task<> poll_file();
  Future<Result<TlsContext>> read_file();
  Status check_replacement(const TlsContext& replacement) const;

  const TransportContext& context_;
  std::function<void(const TlsContext&)> on_reload_;
  WorkerPool reader_pool_;  // The file may be on a file system that stalls.
  TaskScope tasks_;
};

}  // namespace shoal
