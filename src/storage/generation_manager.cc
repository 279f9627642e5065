#include "storage/generation_manager.h"

#include "storage/space/space_monitor.h"

namespace shoal::storage {

class GenerationManager::Installer final : public CheckpointInstaller {
 public:
  Installer(GenerationManager& manager, std::shared_ptr<GenerationBuilder> builder)
      : manager_(manager), builder_(std::move(builder)) {}

  Task<Status> write_batch(Bytes content) override {
    if (!builder_) co_return make_unusable_error();
    EngineContext& context = manager_.context_;
    manager_.has_received_checkpoint_ = true;
    context.keeps_garbage = false;
    // The copy of a full replica may reach into the reserve, as the original does.
    if (!can_retain_log(context)) {
      co_return make_error(ErrorCode::kNoSpace, "no space for a rebuild: free_bytes={}",
                           context.space.free_bytes);
    }
    // The installer stays unusable if the write fails or is cancelled.
    const std::shared_ptr<GenerationBuilder> builder = std::exchange(builder_, nullptr);
    SHOAL_CO_TRY(co_await context.run_on_disk(DiskQueue::kBackground,
                                              [builder, content] { return builder->add_batch(content); }));
    builder_ = builder;
    co_return {};
  }

  Task<Status> commit(AppliedPosition position) override {
    if (!builder_) co_return make_unusable_error();
    co_return co_await manager_.commit_generation(std::exchange(builder_, nullptr), std::move(position));
  }

 private:
  static Error make_unusable_error() {
    return make_error(ErrorCode::kUnavailable,
                      "the checkpoint installer is busy, has failed or has committed");
  }

  GenerationManager& manager_;
  std::shared_ptr<GenerationBuilder> builder_;
};

GenerationManager::GenerationManager(EngineContext& context, OpenedSuperblock superblock,
                                     LoadedGeneration loaded)
    : context_(context), superblock_(std::move(superblock)) {
  file_users_[superblock_.content.generation()] = {loaded.files.index, loaded.files.segments};
  start_generation(std::move(loaded));
}

void GenerationManager::start_generation(LoadedGeneration loaded) {
  const auto save_pass_number = [this, generation_id =
                                           loaded.files.segments->get_generation_id()](std::uint64_t number) {
    (*superblock_.content.mutable_cleaning_pass_numbers())[generation_id] = number;
    return save_superblock();
  };
  current_ =
      std::make_shared<Generation>(context_, superblock_.content.salt(), std::move(loaded), save_pass_number);
}

Future<Status> GenerationManager::save_superblock() {
  const Promise<Status> promise(context_.loop);
  if (context_.has_failed) {
    promise.set_value(make_error(ErrorCode::kIo, "the storage engine has stopped"));
    return promise.get_future();
  }
  superblock_.content.set_sequence(superblock_.content.sequence() + 1);
  saves_.spawn(report_save_result(context_.run_on_disk(DiskQueue::kLog,
                                                       [copy = superblock_] {
                                                         return storage::save_superblock(*copy.file,
                                                                                         copy.content);
                                                       }),
                                  promise));
  return promise.get_future();
}

Task<> GenerationManager::report_save_result(Future<Status> save, Promise<Status> promise) {
  Status status = co_await save;
  if (!status) context_.report_fatal_error(status.error());
  if (status && context_.has_failed) status = make_error(ErrorCode::kIo, "the storage engine has stopped");
  promise.set_value(std::move(status));
}

Future<Status> GenerationManager::save_metadata(std::string metadata) {
  SHOAL_CHECK(metadata.size() <= kMaxMetadataBytes, "metadata size={}", metadata.size());
  superblock_.content.set_metadata(std::move(metadata));
  return save_superblock();
}

Future<Status> GenerationManager::save_scrub_record(pb::ScrubRecord record) {
  *superblock_.content.mutable_scrub() = std::move(record);
  return save_superblock();
}

void GenerationManager::clear_data_loss() {
  if (!superblock_.content.has_data_loss()) return;
  superblock_.content.clear_has_data_loss();
  superblock_.content.clear_damaged_generation();
  static_cast<void>(save_superblock());
}

Task<Result<std::unique_ptr<CheckpointInstaller>>> GenerationManager::create_installer() {
  const GenerationId generation_id = allocate_generation(superblock_.content);
  const auto reservation = std::make_shared<bool>();
  file_users_[generation_id] = {reservation, reservation};
  SHOAL_CO_TRY(co_await save_superblock());
  SHOAL_CO_ASSIGN(GenerationFiles files,
                  co_await context_.run_on_disk(
                      DiskQueue::kBackground,
                      [&disk = context_.disk, &factory = context_.index_factory, generation_id, reservation] {
                        return open_generation_files(disk, factory, generation_id);
                      }));
  file_users_[generation_id] = {files.index, files.segments};
  co_return std::unique_ptr<CheckpointInstaller>(std::make_unique<Installer>(
      *this, std::make_shared<GenerationBuilder>(std::move(files), context_.options)));
}

Task<Status> GenerationManager::commit_generation(std::shared_ptr<GenerationBuilder> builder,
                                                  AppliedPosition position) {
  SHOAL_CO_ASSIGN(LoadedGeneration loaded,
                  co_await context_.run_on_disk(
                      DiskQueue::kBackground,
                      [&disk = context_.disk, builder, position, superblock = superblock_.content,
                       size = context_.options.min_segment_bytes]() -> Result<LoadedGeneration> {
                        SHOAL_TRY(builder->finish(position));
                        return load_generation(disk, builder->get_files(), superblock, size,
                                               []() -> Status { return ErrorCode::kCorruption; });
                      }));
  // A frame that became durable in the old log after the switch would be acknowledged and then lost.
  current_->stop();
  switch_generation(superblock_.content, loaded.files.segments->get_generation_id());
  *superblock_.content.mutable_scrub() = switch_handler_(builder->get_damaged_blob_count());
  SHOAL_CO_TRY(co_await save_superblock());
  start_generation(std::move(loaded));
  context_.capacity.divide_between_generations(
      context_.capacity.segment_bytes + current_->get_state().get_catalog().get_totals().allocated_bytes);
  co_return {};
}

bool GenerationManager::can_remove(GenerationId generation_id) const {
  const bool needs_space = has_received_checkpoint_ && context_.space.is_out_of_space;
  if (generation_id == superblock_.content.damaged_generation() && !needs_space) return false;
  const auto users = file_users_.find(generation_id);
  return users == file_users_.end() || (users->second.first.expired() && users->second.second.expired());
}

Task<> GenerationManager::remove_obsolete_generations() {
  const auto generation_ids = superblock_.content.obsolete_generations();
  for (const GenerationId generation_id : generation_ids) {
    if (!can_remove(generation_id)) continue;
    if (generation_id == superblock_.content.damaged_generation()) {
      // No later start may return to a generation that is partly removed.
      superblock_.content.clear_damaged_generation();
      if (!co_await save_superblock()) co_return;
    }
    const Status status = co_await context_.run_on_disk(
        DiskQueue::kBackground, [&disk = context_.disk, &factory = context_.index_factory, generation_id] {
          return remove_generation_files(disk, factory, generation_id);
        });
    if (!status) {
      context_.loop.get_logger().warn("cannot remove generation {}: {}", generation_id,
                                      status.error().to_string());
      continue;
    }
    file_users_.erase(generation_id);
    remove_obsolete_generation(superblock_.content, generation_id);
    static_cast<void>(co_await save_superblock());
  }
}

}  // namespace shoal::storage
