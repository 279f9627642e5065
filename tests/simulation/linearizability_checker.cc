#include "simulation/linearizability_checker.h"

#include <absl/container/flat_hash_set.h>
#include <absl/hash/hash.h>

#include <algorithm>

#include "simulation/lookahead.h"

namespace shoal::simulation {
namespace {

constexpr std::size_t kMaxConfigurationCount = 1'000'000;
constexpr std::size_t kMaxPlainConfigurationCount = 20'000;  // Before a search starts again with lookahead.
constexpr std::size_t kMaxExplainingOperationCount = 16;

// A configuration that took an unlikely step ranks as if it had explained this many fewer operations.
constexpr std::int64_t kUnlikelyStepPenalty = 6;

struct Configuration {
  ModelState state;
  std::size_t called_count = 0;
  std::vector<const Operation*> unfinished;  // Of the called operations, by return order, then newest first.
  std::int64_t penalty = 0;
};

class Search {
 public:
  Search(const std::deque<Operation>& operations, const ModelOptions& options, const Lookahead* lookahead)
      : operations_(operations), options_(options), lookahead_(lookahead) {}

  // Returns kIo if there is no linearization.
  ErrorCode find_linearization(std::size_t max_configuration_count) {
    push_configuration({});
    while (!queue_.empty() && !is_linearized_) {
      if (visited_.size() > max_configuration_count) return ErrorCode::kTimeout;
      push_successors(queue_.extract(std::prev(queue_.end())).mapped());
    }
    return is_linearized_ ? ErrorCode::kOk : ErrorCode::kIo;
  }

  // The operation whose return no explored order got past.
  [[nodiscard]] const Operation& get_blocking_operation() const { return *blocking_operation_; }

 private:
  // The step of the operation that returns first is explored first.
  void push_successors(const Configuration& configuration) {
    for (std::size_t index = configuration.unfinished.size(); index-- > 0;) {
      const Operation* operation = configuration.unfinished[index];
      for (Transition& transition : list_transitions(configuration.state, *operation, options_)) {
        Configuration next{std::move(transition.state), configuration.called_count, configuration.unfinished,
                           configuration.penalty};
        if (transition.is_unlikely || !operation->has_returned()) next.penalty += kUnlikelyStepPenalty;
        if (transition.finishes_operation) std::erase(next.unfinished, operation);
        push_configuration(std::move(next));
      }
    }
  }

  void push_configuration(Configuration configuration) {
    advance(configuration);
    if (configuration.unfinished.empty() || !configuration.unfinished.front()->has_returned()) {
      is_linearized_ = true;
      return;
    }
    const auto& [state, called_count, unfinished, penalty] = configuration;
    if (!visited_.insert(absl::HashOf(state, called_count, unfinished)).second) return;
    if (blocking_operation_ == nullptr ||
        unfinished.front()->return_order > blocking_operation_->return_order) {
      blocking_operation_ = unfinished.front();
    }
    if (lookahead_ != nullptr && lookahead_->is_dead_end(state.file_system, called_count, unfinished)) return;
    const std::int64_t rank = static_cast<std::int64_t>(called_count) - std::ssize(unfinished) - penalty;
    queue_.emplace(rank, std::move(configuration));
  }

  // Takes every observing step, and admits the operations called before an unfinished one returned.
  void advance(Configuration& configuration) const {
    auto& [state, called_count, unfinished, penalty] = configuration;
    std::erase_if(unfinished, [&](const Operation* operation) {
      return take_observing_steps(state, *operation, options_);
    });
    for (; called_count < operations_.size(); ++called_count) {
      const Operation& operation = operations_[called_count];
      if (!unfinished.empty() && unfinished.front()->return_order < operation.call_order) return;
      if (take_observing_steps(state, operation, options_)) continue;
      unfinished.insert(
          std::ranges::lower_bound(unfinished, operation.return_order, {}, &Operation::return_order),
          &operation);
    }
  }

  const std::deque<Operation>& operations_;
  const ModelOptions& options_;
  const Lookahead* lookahead_;
  std::multimap<std::int64_t, Configuration> queue_;  // The last is explored next.
  absl::flat_hash_set<std::size_t> visited_;
  const Operation* blocking_operation_ = nullptr;
  bool is_linearized_ = false;
};

// True if `other` uses a name or an inode of `operation`, or a name in a directory that it uses.
bool is_related(const Operation& operation, const Operation& other) {
  for (const InodeId inode_id : {operation.inode_id, operation.attributes.inode_id}) {
    const std::array other_ids{other.inode_id, other.attributes.inode_id, other.location.directory_id,
                               other.destination.directory_id};
    if (inode_id != 0 && std::ranges::count(other_ids, inode_id) > 0) return true;
  }
  return std::ranges::any_of(
      std::array{operation.location, operation.destination}, [&other](const Location& location) {
        return location.directory_id != 0 && (location == other.location || location == other.destination);
      });
}

std::string explain_failure(const std::deque<Operation>& operations, const Operation& blocking) {
  std::deque<std::string> lines;
  for (const Operation& operation : operations) {
    if (operation.call_order > blocking.return_order) break;
    const bool is_concurrent = operation.return_order > blocking.call_order;
    const bool has_effect =
        operation.is_mutation() && (operation.code == ErrorCode::kOk || operation.is_indeterminate());
    if (is_related(blocking, operation) ? has_effect || is_concurrent : has_effect && is_concurrent) {
      lines.push_back(operation.describe());
    }
  }
  while (lines.size() > kMaxExplainingOperationCount) lines.pop_front();
  return fmt::format("{}\nthe last related or concurrent operations:\n  {}", blocking.describe(),
                     fmt::join(lines, "\n  "));
}

Status search_history(const std::deque<Operation>& operations, const ModelOptions& options,
                      std::size_t max_configuration_count = kMaxConfigurationCount,
                      const Lookahead* lookahead = nullptr) {
  Search search(operations, options, lookahead);
  const ErrorCode code = search.find_linearization(max_configuration_count);
  if (code == ErrorCode::kOk) return {};
  return make_error(code, "{}: {}",
                    code == ErrorCode::kTimeout ? "the search budget ended at" : "no linearization explains",
                    explain_failure(operations, search.get_blocking_operation()));
}

// Whether an inode is missing depends only on the namespace.
bool accesses_file_data(const Operation& operation) {
  return operation.type >= OperationType::kRead && operation.code != ErrorCode::kNotFound &&
         operation.code != ErrorCode::kStaleHandle;
}

// Returns the history of each regular file's size and content, as a file with one link in the root.
std::map<InodeId, std::deque<Operation>> split_by_file(const std::deque<Operation>& operations) {
  std::map<InodeId, std::deque<Operation>> histories;
  for (Operation operation : operations) {
    if (operation.type == OperationType::kCreate) {
      if (!S_ISREG(operation.file_type) ||
          (operation.code != ErrorCode::kOk && !operation.is_indeterminate()))
        continue;
      operation.location.directory_id = kRootInodeId;
    } else if (S_ISREG(operation.attributes.mode)) {
      operation.type = OperationType::kGetAttributes;
      operation.inode_id = operation.attributes.inode_id;
      operation.attributes.link_count = 1;
      operation.attributes.mode = S_IFREG | kInitialPermissions;
    } else if (!accesses_file_data(operation)) {
      continue;
    }
    histories[operation.inode_id].push_back(operation);
  }
  return histories;
}

// Replaces each written byte that no read returned by '?'. That changes no verdict, and merges the states
// that differ only in the order of such bytes.
void mask_unread_bytes(std::deque<Operation>& operations) {
  absl::flat_hash_set<std::pair<std::uint64_t, char>> read_bytes;
  for (const Operation& read : operations) {
    if (read.type != OperationType::kRead) continue;
    for (std::size_t index = 0; index < read.content.size(); ++index)
      read_bytes.emplace(read.offset + index, read.content[index]);
  }
  for (Operation& write : operations) {
    if (write.type != OperationType::kWrite) continue;
    for (std::size_t index = 0; index < write.content.size(); ++index) {
      if (!read_bytes.contains({write.offset + index, write.content[index]})) write.content[index] = '?';
    }
  }
}

// Most histories need no lookahead, and without it a failure names the observation that is wrong.
Status search_file_history(std::deque<Operation> operations) {
  const ModelOptions options{.compares_file_sizes = true};
  mask_unread_bytes(operations);
  Status status = search_history(operations, options, kMaxPlainConfigurationCount);
  if (status.code() != ErrorCode::kTimeout) return status;
  const Lookahead lookahead(operations);
  return search_history(operations, options, kMaxConfigurationCount, &lookahead);
}

}  // namespace

Status check_linearizability(History history, bool has_wide_directories) {
  SHOAL_TRY(history.assign_created_inode_ids());
  std::deque<Operation> namespace_operations = history.get_operations();
  std::erase_if(namespace_operations, accesses_file_data);
  SHOAL_TRY(search_history(namespace_operations, {.has_wide_directories = has_wide_directories}));
  for (const auto& [inode_id, operations] : split_by_file(history.get_operations())) {
    SHOAL_TRY(search_file_history(operations));
  }
  return {};
}

}  // namespace shoal::simulation
