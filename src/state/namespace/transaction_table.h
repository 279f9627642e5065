// The intents and decisions of the slots that a set owns, with the locks that the intents hold.
// It writes through to the Store, and mirrors those records in memory.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "protocol/interval_set.h"
#include "state/namespace/keys.h"

namespace shoal {

// A lock on the record with `key`.
struct Lock {
  std::string key;
  bool is_exclusive = false;
};
using LockList = absl::InlinedVector<Lock, 4>;

// A step in a narrow directory also shares the lock on the directory's inode.
void append_step_locks(const pb::Step& step, LockList& locks);

// The fields of a decision's key, in the same order. Comparing them follows no pointer.
struct DecisionId {
  static DecisionId parse_key(std::string_view key);
  [[nodiscard]] std::string make_key() const { return make_decision_key(slot, transaction_id); }
  friend auto operator<=>(const DecisionId&, const DecisionId&) = default;

  Slot slot = 0;
  TransactionId transaction_id;
};

class TransactionTable {
 public:
  using DecisionMap = absl::btree_map<DecisionId, std::unique_ptr<const pb::Decision>>;

  explicit TransactionTable(Store& store) : store_(store) {}

  Status load(const SlotSet& owned_slots);

  void add_intent(Slot slot, std::uint32_t step_index, pb::Intent intent);
  // Returns the transaction's first intent in `slot`, or null.
  [[nodiscard]] const pb::Intent* find_intent(Slot slot, TransactionId transaction_id) const;
  // Removes the intents and returns them in step order.
  std::vector<pb::Intent> take_intents(Slot slot, TransactionId transaction_id);
  [[nodiscard]] const std::map<std::string, pb::Intent>& get_intents() const { return intents_; }

  // Returns a transaction other than `requester` that holds a conflicting lock, or null.
  [[nodiscard]] const pb::Transaction* find_conflict(const Lock& lock, TransactionId requester = {}) const;
  // Returns the intents that hold a lock on `key`.
  [[nodiscard]] std::vector<const pb::Intent*> list_holding_intents(const std::string& key) const;
  // Returns a transaction that holds a lock on an entry of a wide directory in `slots`, and that was
  // prepared by `timestamp`, or null.
  [[nodiscard]] const pb::Transaction* find_entry_lock(InodeId directory_id, const SlotSet& slots,
                                                       Timestamp timestamp) const;

  [[nodiscard]] const pb::Decision* find_decision(DecisionId id) const;
  void add_decision(DecisionId id, pb::Decision decision);
  void remove_decision(DecisionId id);
  [[nodiscard]] const DecisionMap& get_decisions() const { return decisions_; }

 private:
  struct LockHolder {
    const pb::Intent* intent;
    bool is_exclusive;
  };

  void index_intent(std::string key, pb::Intent intent);
  void release_locks(const pb::Intent& intent);

  Store& store_;
  std::map<std::string, pb::Intent> intents_;
  DecisionMap decisions_;
  absl::flat_hash_map<std::string, absl::InlinedVector<LockHolder, 1>> locks_;  // Never iterated.
};

}  // namespace shoal
