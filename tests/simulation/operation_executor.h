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
// If it is destroyed or a sync fails, the writes that were not synced may be lost.
class OperationExecutor {
 public:
  OperationExecutor(Client& client, int client_index, History& history, const simulator::Scheduler& scheduler)
      : client_(client), client_index_(client_index), history_(history), scheduler_(scheduler) {}
  OperationExecutor(const OperationExecutor&) = delete;
  OperationExecutor& operator=(const OperationExecutor&) = delete;
  ~OperationExecutor() { discard_file(); }

  // Records the call and the return of `operation`, and returns the record.
  Task<const Operation*> execute(Operation operation);
  // Syncs and closes the file that operations with `keeps_file_open` have used.
  Task<Status> close_file();

  [[nodiscard]] Client& get_client() const { return client_; }
  [[nodiscard]] InodeId get_open_inode_id() const { return file_ ? open_inode_id_ : 0; }
  [[nodiscard]] std::size_t get_unsynced_count() const { return unsynced_writes_.size(); }

 private:
  Task<Status> call_client(Operation& operation);
  Task<Status> call_file(Operation& operation);
  void record_possible_loss(Operation& write);
  void discard_file();

  Client& client_;
  int client_index_;
  History& history_;
  const simulator::Scheduler& scheduler_;
  InodeId open_inode_id_ = 0;
  std::unique_ptr<OpenFile> file_;
  std::vector<Operation*> unsynced_writes_;
};

}  // namespace shoal::simulation
