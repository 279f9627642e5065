#include "state/namespace/transaction_table.h"

#include <algorithm>

#include "base/common/escape.h"
#include "state/namespace/records.h"

namespace shoal {
namespace {

InodeId get_step_inode_id(const pb::Step& step) {
  switch (step.action_case()) {
    case pb::Step::kCreateInode:
      return step.create_inode().inode_id();
    case pb::Step::kRemoveDirectory:
      return step.remove_directory();
    case pb::Step::kAddLink:
      return step.add_link();
    case pb::Step::kDropLink:
      return step.drop_link();
    case pb::Step::kSetParent:
      return step.set_parent().directory_id();
    default:
      return step.hold_parent();
  }
}

}  // namespace

void append_step_locks(const pb::Step& step, LockList& locks) {
  if (const pb::EntryName* name = find_locked_name(step)) {
    locks.push_back({make_entry_key(*name), !step.has_hold_entry()});
    if (!name->wide()) locks.push_back({make_inode_key(name->directory_id()), false});
    if (step.remove_entry().updates_change_time())
      locks.push_back({make_inode_key(step.remove_entry().removed_inode_id()), true});
  } else {
    locks.push_back({make_inode_key(get_step_inode_id(step)), !step.has_hold_parent()});
  }
}

DecisionId DecisionId::parse_key(std::string_view key) {
  return {read_big_endian<std::uint16_t>(key, 1), parse_transaction_id(key)};
}

Status TransactionTable::load(const SlotSet& owned_slots) {
  intents_.clear();
  decisions_.clear();
  locks_.clear();
  SHOAL_TRY(scan_owned_records(store_, Table::kIntent, owned_slots,
                               [this](std::string_view key, std::string_view value) {
                                 index_intent(std::string(key), parse_record<pb::Intent>(value));
                                 return true;
                               }));
  return scan_owned_records(store_, Table::kDecision, owned_slots,
                            [this](std::string_view key, std::string_view value) {
                              decisions_[DecisionId::parse_key(key)] =
                                  std::make_unique<pb::Decision>(parse_record<pb::Decision>(value));
                              return true;
                            });
}

void TransactionTable::add_intent(Slot slot, std::uint32_t step_index, pb::Intent intent) {
  std::string key = make_intent_prefix(slot, get_transaction_id(intent.transaction()));
  append_big_endian(key, step_index);
  if (intents_.contains(key)) return;
  put_record(store_, key, intent);
  index_intent(std::move(key), std::move(intent));
}

void TransactionTable::index_intent(std::string key, pb::Intent intent) {
  const pb::Intent& stored = intents_.emplace(std::move(key), std::move(intent)).first->second;
  LockList locks;
  append_step_locks(stored.step(), locks);
  for (Lock& lock : locks) locks_[std::move(lock.key)].push_back({&stored, lock.is_exclusive});
}

void TransactionTable::release_locks(const pb::Intent& intent) {
  LockList locks;
  append_step_locks(intent.step(), locks);
  for (const Lock& lock : locks) {
    const auto position = locks_.find(lock.key);
    SHOAL_CHECK(position != locks_.end(), "an intent's lock exists: key={}", escape_name(lock.key));
    auto& holders = position->second;
    const auto* holder = std::ranges::find(holders, &intent, &LockHolder::intent);
    SHOAL_CHECK(holder != holders.end(), "an intent holds its locks: key={} holder_count={}",
                escape_name(lock.key), holders.size());
    holders.erase(holder);
    if (holders.empty()) locks_.erase(position);
  }
}

const pb::Intent* TransactionTable::find_intent(Slot slot, TransactionId transaction_id) const {
  const std::string prefix = make_intent_prefix(slot, transaction_id);
  const auto position = intents_.lower_bound(prefix);
  return position != intents_.end() && position->first.starts_with(prefix) ? &position->second : nullptr;
}

std::vector<pb::Intent> TransactionTable::take_intents(Slot slot, TransactionId transaction_id) {
  const std::string prefix = make_intent_prefix(slot, transaction_id);
  std::vector<pb::Intent> intents;
  auto position = intents_.lower_bound(prefix);
  while (position != intents_.end() && position->first.starts_with(prefix)) {
    store_.remove(position->first);
    release_locks(position->second);
    intents.push_back(std::move(position->second));
    position = intents_.erase(position);
  }
  SHOAL_CHECK(intents_.empty() == locks_.empty(),
              "exactly the intents hold locks: intent_count={} lock_count={}", intents_.size(),
              locks_.size());
  return intents;
}

const pb::Transaction* TransactionTable::find_conflict(const Lock& lock, TransactionId requester) const {
  const auto position = locks_.find(lock.key);
  if (position == locks_.end()) return nullptr;
  for (const LockHolder& holder : position->second) {
    const pb::Transaction& transaction = holder.intent->transaction();
    if ((lock.is_exclusive || holder.is_exclusive) && get_transaction_id(transaction) != requester)
      return &transaction;
  }
  return nullptr;
}

std::vector<const pb::Intent*> TransactionTable::list_holding_intents(const std::string& key) const {
  std::vector<const pb::Intent*> intents;
  if (const auto position = locks_.find(key); position != locks_.end()) {
    for (const LockHolder& holder : position->second) intents.push_back(holder.intent);
  }
  return intents;
}

const pb::Transaction* TransactionTable::find_entry_lock(InodeId directory_id, const SlotSet& slots,
                                                         Timestamp timestamp) const {
  for (const auto& [key, intent] : intents_) {
    const pb::EntryName* name = find_entry_name(intent.step());
    if (name != nullptr && name->wide() && name->directory_id() == directory_id &&
        intent.prepared_at() <= timestamp && slots.contains(get_entry_slot(*name))) {
      return &intent.transaction();
    }
  }
  return nullptr;
}

const pb::Decision* TransactionTable::find_decision(DecisionId id) const {
  const auto position = decisions_.find(id);
  return position == decisions_.end() ? nullptr : position->second.get();
}

void TransactionTable::add_decision(DecisionId id, pb::Decision decision) {
  put_record(store_, id.make_key(), decision);
  decisions_[id] = std::make_unique<pb::Decision>(std::move(decision));
}

void TransactionTable::remove_decision(DecisionId id) {
  if (decisions_.erase(id) != 0) store_.remove(id.make_key());
}

}  // namespace shoal
