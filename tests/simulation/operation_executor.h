// Performs recorded operations through the production client.
#pragma once

#include "client/client.h"
#include "simulation/history.h"
#include "simulator/scheduler.h"

namespace shoal::simulation {

// Returns the whole listing. Fails the scenario if a name is listed twice.
Task<Result<std::map<std::string, InodeId>>> list_directory(Client& client, InodeId directory_id);

Task<Status> write_and_sync(Client& client, InodeId inode_id, std::uint64_t offset, std::string content);

// One client's sequence of operations. It belongs to the client's process.
class OperationExecutor {
 public:
  OperationExecutor(Client& client, int client_index, History& history, const simulator::Scheduler& scheduler)
      : client_(client), client_index_(client_index), history_(history), scheduler_(scheduler) {}
  OperationExecutor(const OperationExecutor&) = delete;
  OperationExecutor& operator=(const OperationExecutor&) = delete;
  ~OperationExecutor() = default;

  // Records the call and the return of `operation`, and returns the record.
  Task<const Operation*> execute(Operation operation);
  // Closes the file that operations with `keeps_file_open` have used.
  void close_file();

  [[nodiscard]] Client& get_client() const { return client_; }
  [[nodiscard]] InodeId get_open_inode_id() const { return file_ ? open_inode_id_ : 0; }
  [[nodiscard]] std::size_t get_write_count() const { return write_count_; }

 private:
  Task<Status> call_client(Operation& operation);
  Task<Status> call_file(Operation& operation);

  Client& client_;
  int client_index_;
  History& history_;
  const simulator::Scheduler& scheduler_;
  InodeId open_inode_id_ = 0;
  std::unique_ptr<OpenFile> file_;
  std::size_t write_count_ = 0;  // Through `file_`.
};

bool is_recovery_eviction(const Status& status);

}  // namespace shoal::simulation
