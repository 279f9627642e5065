#include "control/config/config_store.h"

#include <algorithm>

#include "control/node/checksummed_record.h"
#include "raft/high_water_mark.h"
#include "rpc/message_codec.h"

namespace shoal {
namespace {

constexpr std::string_view kConfigurationKey = "configuration";
constexpr std::string_view kHighWaterMarksKey = "high-water-marks";
constexpr std::uint32_t kHighWaterMarksFormatVersion = 1;
constexpr std::string_view kDryRunPlansKey = "dry-run-plans";
constexpr std::uint32_t kDryRunPlansFormatVersion = 1;
constexpr std::string_view kRecoveryCheckpointKey = "recovery-checkpoint";
constexpr std::uint32_t kRecoveryCheckpointFormatVersion = 1;

}  // namespace

ConfigStore::ConfigStore(Store& store, ReplicatedLog& log, ConfigStoreCallbacks callbacks)
    : store_(store), log_(log), callbacks_(std::move(callbacks)) {}

const pb::HighWaterMark* ConfigStore::find_high_water_mark(std::uint64_t member_id) const {
  const auto position = high_water_marks_.find(member_id);
  return position == high_water_marks_.end() ? nullptr : &position->second;
}

Task<Status> ConfigStore::commit_change(ChangePlanner plan_change) {
  while (true) {
    SHOAL_CO_TRY(rollback_detector_.check_no_rollback());
    pb::ConfigCommand command;
    pb::ConfigurationChange& change = *command.mutable_change() = configuration_.begin_change();
    const std::size_t empty_size = change.ByteSizeLong();
    SHOAL_CO_TRY(plan_change(change));
    if (change.ByteSizeLong() == empty_size) co_return {};
    Status status = co_await propose_command(std::move(command));
    if (status.code() != ErrorCode::kConflict) co_return status;
  }
}

Task<Status> ConfigStore::commit_high_water_marks(pb::HighWaterMarkList marks) {
  pb::ConfigCommand command;
  *command.mutable_high_water_marks() = std::move(marks);
  return propose_command(std::move(command));
}

Task<Status> ConfigStore::commit_dry_run_plan(pb::DryRunPlan plan) {
  pb::ConfigCommand command;
  *command.mutable_dry_run_plan() = std::move(plan);
  return propose_command(std::move(command));
}

Task<Status> ConfigStore::commit_recovery_checkpoint(pb::RecoveryCheckpoint checkpoint) {
  pb::ConfigCommand command;
  *command.mutable_recovery_checkpoint() = std::move(checkpoint);
  return propose_command(std::move(command));
}

Task<Status> ConfigStore::propose_command(pb::ConfigCommand command) {
  SHOAL_CO_ASSIGN(const std::any result,
                  co_await log_.propose(Bytes(command.SerializeAsString()), {}, Urgency::kImmediate));
  co_return std::any_cast<Status>(result);
}

void ConfigStore::load_state() {
  configuration_ = {};
  high_water_marks_.clear();
  dry_run_plans_.Clear();
  recovery_checkpoint_ = {};
  const Status status = read_records();
  // A failed read has stopped the replica.
  SHOAL_CHECK(status || store_.has_failed(), "cannot load the configuration store: {}",
              status.error().to_string());
}

Status ConfigStore::read_records() {
  SHOAL_ASSIGN(const std::optional<std::string> snapshot, store_.get(kConfigurationKey));
  if (snapshot) {
    SHOAL_ASSIGN(configuration_, Configuration::decode(*snapshot));
  }
  SHOAL_ASSIGN(const std::optional<std::string> record, store_.get(kHighWaterMarksKey));
  if (record) {
    pb::HighWaterMarkList marks;
    SHOAL_TRY(decode_record(*record, kHighWaterMarksFormatVersion, marks));
    for (const pb::HighWaterMark& mark : marks.marks()) high_water_marks_[mark.member_id()] = mark;
  }
  SHOAL_ASSIGN(const std::optional<std::string> checkpoint, store_.get(kRecoveryCheckpointKey));
  if (checkpoint)
    SHOAL_TRY(decode_record(*checkpoint, kRecoveryCheckpointFormatVersion, recovery_checkpoint_));
  SHOAL_ASSIGN(const std::optional<std::string> plans, store_.get(kDryRunPlansKey));
  return plans ? decode_record(*plans, kDryRunPlansFormatVersion, dry_run_plans_) : Status();
}

bool ConfigStore::prepare_command(const Bytes& command) {
  const Result<pb::ConfigCommand> decoded = decode_body<pb::ConfigCommand>(command);
  return decoded && decoded->command_case() != pb::ConfigCommand::COMMAND_NOT_SET;
}

std::any ConfigStore::apply_command(const Bytes& command, std::span<const std::uint32_t> /*payload_sizes*/) {
  const Result<pb::ConfigCommand> decoded = decode_body<pb::ConfigCommand>(command);
  if (decoded->has_change()) return apply_change(decoded->change());
  if (decoded->has_dry_run_plan()) {
    apply_dry_run_plan(decoded->dry_run_plan());
  } else if (decoded->has_recovery_checkpoint()) {
    apply_recovery_checkpoint(decoded->recovery_checkpoint());
  } else {
    apply_high_water_marks(decoded->high_water_marks());
  }
  return Status();
}

Status ConfigStore::apply_change(const pb::ConfigurationChange& change) {
  SHOAL_TRY(configuration_.apply_change(change));
  store_.put(kConfigurationKey, configuration_.encode());
  if (recovery_checkpoint_.incarnation_version() != 0 && !is_current(recovery_checkpoint_)) {
    recovery_checkpoint_ = {};
    store_.remove(kRecoveryCheckpointKey);
  }
  callbacks_.on_change(change);
  return {};
}

bool ConfigStore::is_current(const pb::RecoveryCheckpoint& checkpoint) const {
  const pb::VolumeRecord& volume = configuration_.get_volume();
  return volume.has_recovery() && volume.incarnation().version() == checkpoint.incarnation_version() &&
         volume.recovery().phase() == checkpoint.phase();
}

void ConfigStore::apply_recovery_checkpoint(const pb::RecoveryCheckpoint& checkpoint) {
  if (!is_current(checkpoint)) return;
  recovery_checkpoint_ = checkpoint;
  store_.put(kRecoveryCheckpointKey, encode_record(checkpoint, kRecoveryCheckpointFormatVersion));
}

void ConfigStore::apply_dry_run_plan(const pb::DryRunPlan& plan) {
  if (plan.version() != configuration_.get_version()) return;
  const pb::DryRunPlanList earlier_plans = std::exchange(dry_run_plans_, {});
  for (const pb::DryRunPlan& earlier : earlier_plans.plans()) {
    if (earlier.version() == plan.version() && earlier.operation() != plan.operation())
      *dry_run_plans_.add_plans() = earlier;
  }
  *dry_run_plans_.add_plans() = plan;
  store_.put(kDryRunPlansKey, encode_record(dry_run_plans_, kDryRunPlansFormatVersion));
}

void ConfigStore::apply_high_water_marks(const pb::HighWaterMarkList& marks) {
  for (const pb::HighWaterMark& mark : marks.marks()) {
    raft::raise_high_water_mark(high_water_marks_[mark.member_id()], mark);
  }
  std::erase_if(high_water_marks_, [this](const auto& item) {
    return configuration_.find_set_of_member(item.first) == nullptr;
  });
  pb::HighWaterMarkList stored_marks;
  for (const auto& [member_id, mark] : high_water_marks_) *stored_marks.add_marks() = mark;
  store_.put(kHighWaterMarksKey, encode_record(stored_marks, kHighWaterMarksFormatVersion));
}

}  // namespace shoal
