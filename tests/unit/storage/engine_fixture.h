// A storage engine on a simulated machine, driven by a minimal state machine.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "simulator/simulation.h"
#include "storage/storage_engine.h"

namespace shoal::storage {

// Blob keys map to their content.
using KeyValues = std::map<std::string, std::string>;

struct Operation {
  std::string key;                   // Empty for a payload that gets no key.
  std::optional<std::string> value;  // Absent to remove the key.
};
using Operations = std::vector<Operation>;

// Sizes that reach segment changes, flushes and compaction with little data.
StorageOptions make_small_options();
std::string generate_content(simulator::Random& random, std::size_t size);
LogEntryPointer make_entry(LogIndex index, Term term, const Operations& operations);
void apply_to_model(KeyValues& model, const Operations& operations);

void apply_entry(StorageEngine& engine, const LogEntry& entry);
Task<KeyValues> read_state(StorageEngine& engine);
// Writes every batch, and does not commit.
Task<Status> transfer_checkpoint(Checkpoint& checkpoint, CheckpointInstaller& installer);

class EngineFixture {
 public:
  EngineFixture(simulator::Simulation& simulation, const std::string& name,
                StorageOptions options = make_small_options());

  Status start();
  StorageEngine* operator->() { return engine_; }
  simulator::Machine& get_machine() { return machine_; }
  [[nodiscard]] const std::optional<Error>& get_fatal_error() const { return fatal_error_; }
  // Damaged blobs are fetched from `peer`.
  void set_peer(EngineFixture& peer) { peer_ = &peer; }

  // Appends one entry, syncs and applies it.
  void commit(const Operations& operations, Term term = 1);
  void sync();

  void apply_until(LogIndex last_index);
  // Loses power, starts again and applies the log.
  void restart();

  Result<Bytes> read_blob(const std::string& key, std::uint64_t offset = 0,
                          std::uint64_t length = UINT64_MAX);
  KeyValues read_state();
  // Flips a bit of the first stored byte of `key` at or after `offset`.
  void damage_blob(const std::string& key, std::uint64_t offset = 0);
  // Streams `checkpoint` into a new installer, without committing it.
  std::unique_ptr<CheckpointInstaller> receive_checkpoint(Checkpoint& checkpoint);

 private:
  Task<Result<Bytes>> fetch_from_peer(std::string key);

  simulator::Simulation& simulation_;
  simulator::Machine& machine_;
  StorageOptions options_;
  StorageEngine* engine_ = nullptr;
  EngineFixture* peer_ = nullptr;
  std::optional<Error> fatal_error_;
};

}  // namespace shoal::storage
