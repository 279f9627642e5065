// A replica set that validates each request and then applies it or answers it at once.
// It aborts if a request or command reads outside its read set.
#pragma once

#include "routing/router.h"
#include "server/service/set_state_machine.h"
#include "test_set/memory_store.h"

namespace shoal {

// Both abort if `text` is not the message's text format.
pb::SetRequest parse_request(const std::string& text);
pb::SetCommand parse_command(const std::string& text);

class TestSet {
 public:
  static constexpr Timestamp kWallTime = 1'800'000'000'000'000'000;

  // Set 1 starts with all slots, and any other with none.
  explicit TestSet(SetId set_id = 1, std::uint32_t widening_threshold = 1000);

  // Adds the slot and, unless the request has one, the retry id that its operation needs.
  SetReply call(pb::SetRequest request, std::vector<Bytes> payloads = {}, Role role = Role::kClient);
  template <typename... Arguments>
  SetReply call(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    return call(parse_request(fmt::format(format, std::forward<Arguments>(arguments)...)));
  }
  // Applies a command without validation, as a leader's own work is.
  pb::SetResponse apply(pb::SetCommand command, std::vector<Bytes> payloads = {});
  // Replaces the state in memory with that in the store, as a restart does.
  void reload() { SHOAL_CHECK(machine_.load()); }

  // These three must succeed. The file is in the root directory.
  InodeId create_file(const std::string& name, const std::string& content = {});
  void write_first_chunk(InodeId inode_id, std::uint32_t offset, const std::string& content);
  std::string read_first_chunk(InodeId inode_id);

  // Removes every unlinked file.
  void collect_orphans();
  [[nodiscard]] std::vector<std::string> list_keys(Table table) const;
  SetState& get_state() { return machine_.get_state(); }
  [[nodiscard]] const MoveState& get_moves() const { return machine_.get_moves(); }
  [[nodiscard]] const MemoryStore& get_store() const { return store_; }
  MemoryStore& get_store() { return store_; }

 private:
  SetReply read(const pb::SetRequest& request);

  MemoryStore store_;
  SetStateMachine machine_;
  std::uint64_t last_sequence_ = 0;
};

}  // namespace shoal
