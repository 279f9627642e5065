#include "server/service/operation.h"

#include <vector>

#include "protocol/file_lock_rules.h"

namespace shoal {
namespace {

// Maps field numbers to descriptors.
template <typename Descriptor>
class DescriptorIndex {
 public:
  explicit DescriptorIndex(std::span<const Descriptor* const> descriptors) {
    for (const Descriptor* descriptor : descriptors) {
      const std::size_t field_number = descriptor->operation_case;
      if (field_number >= descriptors_.size()) descriptors_.resize(field_number + 1);
      descriptors_[field_number] = descriptor;
    }
  }

  [[nodiscard]] const Descriptor* find_descriptor(std::size_t field_number) const {
    return field_number < descriptors_.size() ? descriptors_[field_number] : nullptr;
  }

 private:
  std::vector<const Descriptor*> descriptors_;
};

}  // namespace

const Operation* find_operation(const pb::SetRequest& request) {
  static const DescriptorIndex kIndex(list_operations());
  return kIndex.find_descriptor(request.operation_case());
}

const MaintenanceOperation* find_maintenance_operation(const pb::SetCommand& command) {
  static const DescriptorIndex kIndex(list_maintenance_operations());
  return kIndex.find_descriptor(command.maintenance_case());
}

ReadSet get_read_set(const SetState& state, const pb::SetRequest& request) {
  ReadSet reads;
  const Operation* operation = find_operation(request);
  if (operation != nullptr && operation->add_reads != nullptr) operation->add_reads(request, state, reads);
  if (request.has_retry_id()) {
    reads.keys.push_back(make_retry_key(request.retry_id().session_id(), request.retry_id().channel()));
    if (request.holds_file_locks() || request.lock_grant_id() != 0)
      reads.keys.push_back(make_locks_key(find_written_inode(request), request.retry_id().session_id()));
  }
  return reads;
}

ReadSet get_read_set(const SetState& state, const pb::SetCommand& command) {
  const MaintenanceOperation* operation = find_maintenance_operation(command);
  if (operation == nullptr) return get_read_set(state, command.request());
  ReadSet reads;
  if (operation->add_reads != nullptr) operation->add_reads(command, reads);
  return reads;
}

}  // namespace shoal
