#include "storage/engine_startup.h"

#include "storage/space/space_monitor.h"

namespace shoal {
namespace storage {
namespace {

Status save_next_version(OpenedSuperblock& superblock) {
  superblock.content.set_sequence(superblock.content.sequence() + 1);
  return save_superblock(*superblock.file, superblock.content);
}

Result<LoadedGeneration> open_generation(Disk& disk, IndexFactory& index_factory,
                                         const StorageOptions& options, OpenedSuperblock& superblock,
                                         GenerationId generation_id) {
  SHOAL_ASSIGN(GenerationFiles files, open_generation_files(disk, index_factory, generation_id));
  return load_generation(disk, std::move(files), superblock.content, options.min_segment_bytes,
                         [&superblock] {
                           superblock.content.set_has_data_loss(true);
                           return save_next_version(superblock);
                         });
}

// A generation that this replaces is kept until the replica has caught up.
Status create_empty_generation(Disk& disk, IndexFactory& index_factory, OpenedSuperblock& superblock) {
  pb::Superblock& content = superblock.content;
  const GenerationId generation_id = allocate_generation(content);
  SHOAL_TRY(save_next_version(superblock));
  SHOAL_ASSIGN(GenerationFiles files, open_generation_files(disk, index_factory, generation_id));
  SHOAL_TRY(GenerationBuilder(std::move(files), {}).finish({}));
  if (content.generation() != 0) {
    content.set_has_data_loss(true);
    if (content.damaged_generation() == 0) content.set_damaged_generation(content.generation());
  }
  switch_generation(content, generation_id);
  return save_next_version(superblock);
}

// A failed read proves no damage. So a load is repeated before its generation is replaced, and each later
// start tries that generation again while the replacement is empty.
Result<LoadedGeneration> load_usable_generation(EventLoop& loop, Disk& disk, IndexFactory& index_factory,
                                                const StorageOptions& options, OpenedSuperblock& superblock) {
  pb::Superblock& content = superblock.content;
  const auto load_by_id = [&](GenerationId generation_id) {
    return open_generation(disk, index_factory, options, superblock, generation_id);
  };
  Result<LoadedGeneration> current = load_by_id(content.generation());
  if (current.code() == ErrorCode::kCorruption) {
    loop.get_logger().warn("repeating the recovery: {}", current.error().to_string());
    current = load_by_id(content.generation());
  }
  if (current.code() == ErrorCode::kCorruption) {
    loop.get_logger().error("starting with an empty state, because the index is damaged: {}",
                            current.error().to_string());
    SHOAL_TRY(create_empty_generation(disk, index_factory, superblock));
    return load_by_id(content.generation());
  }
  const GenerationId damaged_id = content.damaged_generation();
  if (!current || current->directory.get_last_index() != 0 ||
      std::ranges::count(content.obsolete_generations(), damaged_id) == 0)
    return current;
  Result<LoadedGeneration> former = load_by_id(damaged_id);
  if (!former) return current;
  loop.get_logger().warn("returning to generation {}, which is readable again", damaged_id);
  switch_generation(content, damaged_id);
  content.clear_damaged_generation();
  SHOAL_TRY(save_next_version(superblock));
  return former;
}

}  // namespace

Result<StartupState> load_data_directory(EventLoop& loop, Disk& disk, IndexFactory& index_factory,
                                         const StorageOptions& options) {
  SHOAL_ASSIGN(OpenedSuperblock superblock, open_superblock(disk));
  // On a full disk this releases the ballast, because opening an index writes files.
  SHOAL_TRY(measure_capacity(disk, options, 0));
  RecoveryReport report{.is_new = superblock.content.generation() == 0};
  SHOAL_ASSIGN(report.disk_identity, superblock.file->get_identity());
  if (report.is_new) {
    superblock.content.set_salt(loop.generate_random());
    SHOAL_TRY(create_empty_generation(disk, index_factory, superblock));
  }
  SHOAL_ASSIGN(LoadedGeneration generation,
               load_usable_generation(loop, disk, index_factory, options, superblock));
  report.torn_last_index = generation.torn_last_index;
  report.has_data_loss = superblock.content.has_data_loss();
  if (report.has_data_loss) {
    loop.get_logger().warn("synced entries may be missing: last_index={}",
                           generation.directory.get_last_index());
  }
  return StartupState{std::move(superblock), std::move(generation), report};
}

}  // namespace storage

Status erase_storage_engine(Disk& disk, IndexFactory& index_factory) {
  SHOAL_ASSIGN(storage::OpenedSuperblock superblock, storage::open_superblock(disk));
  pb::Superblock& content = superblock.content;
  storage::switch_generation(content, 0);
  content.clear_metadata();
  content.clear_has_data_loss();
  content.clear_damaged_generation();
  SHOAL_TRY(storage::save_next_version(superblock));
  for (const storage::GenerationId generation_id : content.obsolete_generations()) {
    SHOAL_TRY(storage::remove_generation_files(disk, index_factory, generation_id));
  }
  content.clear_obsolete_generations();
  content.clear_cleaning_pass_numbers();
  return storage::save_next_version(superblock);
}

}  // namespace shoal
