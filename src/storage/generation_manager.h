// Owns the superblock and the current generation: switches to a rebuilt one and removes obsolete ones.
#pragma once

#include <functional>
#include <map>

#include "storage/generation.h"
#include "storage/superblock.h"

namespace shoal::storage {

class GenerationManager {
 public:
  GenerationManager(EngineContext& context, OpenedSuperblock superblock, LoadedGeneration loaded);

  [[nodiscard]] const std::shared_ptr<Generation>& get_current() const { return current_; }
  [[nodiscard]] const pb::Superblock& get_superblock() const { return superblock_.content; }

  // As in StorageEngine.
  Future<Status> save_metadata(std::string metadata);
  void clear_data_loss();
  Task<Result<std::unique_ptr<CheckpointInstaller>>> create_installer();

  Future<Status> save_superblock();
  Future<Status> save_scrub_record(pb::ScrubRecord record);
  // `handler` gets the number of damaged blobs in a rebuilt generation, and returns the scrub record that is
  // saved with the switch to it.
  void set_switch_handler(std::function<pb::ScrubRecord(std::uint64_t)> handler) {
    switch_handler_ = std::move(handler);
  }

  // Removes the obsolete generations that nothing refers to. One call at a time.
  Task<> remove_obsolete_generations();

 private:
  class Installer;

  // Expires when no object and no disk job uses the generation's files.
  using FileUsers = std::pair<std::weak_ptr<const void>, std::weak_ptr<const void>>;

  void start_generation(LoadedGeneration loaded);
  Task<> report_save_result(Future<Status> save, Promise<Status> promise);
  Task<Status> commit_generation(std::shared_ptr<GenerationBuilder> builder, AppliedPosition position);
  [[nodiscard]] bool can_remove(GenerationId generation_id) const;

  EngineContext& context_;
  OpenedSuperblock superblock_;
  std::map<GenerationId, FileUsers> file_users_;
  std::shared_ptr<Generation> current_;
  std::function<pb::ScrubRecord(std::uint64_t)> switch_handler_;
  bool has_received_checkpoint_ = false;  // A peer has the state that a damaged generation held.
  TaskScope saves_;
};

}  // namespace shoal::storage
