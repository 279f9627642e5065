// Short leases answer the reads that a kernel repeats within one system call, or just after its own change.
// Each is never renewed and costs no log entry (journal/short-leases.md). A file can have a few holders, and
// any other record one. It covers a file's only entry together with its attributes, a narrow directory's
// attributes and entries, or a missing name that its holder is about to create.
//
// Invariants:
// - While a mutation is being served, no lease on its keys is granted, and it is proposed only after those of
//   other sessions have ended. The sender ends its own before it sends the mutation.
// - A lease needs a record without intents, and ends before another member can lead.
// - A handoff or a widening ends the leases on the records that it moves.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <optional>

#include "protocol/short_lease_rules.h"
#include "server/service/leader_context.h"

namespace shoal {

class ShortLeaseManager {
 public:
  enum class Transfer : std::uint8_t { kHandover, kHandoff };

  // Exists from the arrival of a mutation to its reply.
  class Change {
   public:
    Change(ShortLeaseManager& manager, const pb::SetRequest& request);
    Change(const Change&) = delete;
    Change& operator=(const Change&) = delete;
    ~Change();

    [[nodiscard]] bool has_conflicts() const;
    Task<> recall_conflicts() { return manager_.recall_leases(keys_, session_id_); }
    // Grants the leases that the request asks for, on the records that no other mutation has named meanwhile.
    void grant_leases(const pb::SetRequest& request, ConnectionId connection_id, pb::Outcome& outcome);

   private:
    [[nodiscard]] bool is_only_change(ShortLeaseKey key) const;

    ShortLeaseManager& manager_;
    ShortLeaseKeys keys_;
    std::uint64_t session_id_;
    Timestamp previous_directory_version_ = 0;
  };

  ShortLeaseManager(LeaderContext& context, Transport& transport)
      : context_(context), transport_(transport) {}

  // For a lookup, or a successful get_attributes or get_permissions. The caller has not suspended since
  // reading. `is_shared` means that the sender's next read should go to its proxy.
  void grant_for_read(const pb::SetRequest& request, ConnectionId connection_id, bool is_shared,
                      pb::Outcome& outcome);
  // For read_batch. The caller has not suspended since reading. The holder may use a lease on a file's inode
  // only together with one on its entry, which another set may have granted.
  bool try_grant_entry(const pb::EntryName& name, std::uint64_t session_id, ConnectionId connection_id);
  bool try_grant_inode(const pb::Attributes& attributes, std::uint64_t session_id,
                       ConnectionId connection_id);
  // Sets the session id and the term, for the leases that were just added.
  void complete_grant(std::uint64_t session_id, pb::ShortLeaseGrant& grant);
  // Returns once no session but `session_id` has a lease on `keys` that was granted before this call.
  Task<> recall_leases(ShortLeaseKeys keys, std::uint64_t session_id = 0);
  void acknowledge_recall(const pb::RecallAcknowledgement& acknowledgement);
  // Ends the leases on a directory that is widening, and on its entries.
  Task<> recall_directory(InodeId directory_id);
  // Grants no lease in `slots` until resume_grants, and ends the present ones. Returns false if there were
  // none.
  Task<bool> drain(Transfer transfer, SlotSet slots);
  void resume_grants(Transfer transfer) { drained_slots_.erase(transfer); }

 private:
  struct Holder {
    std::uint64_t session_id = 0;
    ConnectionId connection_id = 0;
    Slot slot = 0;
    InodeId directory_id = 0;  // The leased directory, or that of the leased name.
  };

  struct Lease {
    Holder holder;
    MonotonicTime expiry_time;
    std::uint64_t recall_id = 0;
    MonotonicTime next_grant_time;  // Set by a recall.
  };

  // Each has another session.
  using LeaseList = absl::InlinedVector<Lease, 1>;

  struct PendingChanges {
    std::uint32_t count = 0;
    bool have_overlapped = false;
  };

  [[nodiscard]] bool is_conflict(const Lease& lease, std::uint64_t session_id) const;
  // Counts the valid leases of other sessions.
  [[nodiscard]] std::size_t count_conflicts(ShortLeaseKey key, std::uint64_t session_id) const;
  [[nodiscard]] ShortLeaseKeys list_leased_keys(absl::FunctionRef<bool(const Holder&)> predicate) const;
  bool may_grant(ShortLeaseKey key, const Holder& holder, std::size_t max_holder_count = 1);
  bool try_grant_key(ShortLeaseKey key, const Holder& holder);
  void add_lease(ShortLeaseKey key, const Holder& holder);
  // These take the session and the connection from `holder`. The caller checks for pending changes of the
  // name or the directory.
  bool try_grant_file(const pb::EntryName& name, const pb::Attributes& attributes, Holder holder);
  bool try_grant_directory(const pb::Attributes& attributes, Holder holder);
  bool try_grant_name(const pb::EntryName& name, Holder holder);
  bool try_grant_final_name(pb::EntryName name, Holder holder);
  // Returns no value if an intent may change the attributes.
  std::optional<pb::Attributes> find_directory_attributes(InodeId directory_id);
  void send_recall(ShortLeaseKey key, Lease& lease);
  Task<> remove_expired_leases();

  LeaderContext& context_;
  Transport& transport_;
  std::map<Transfer, SlotSet> drained_slots_;
  absl::flat_hash_map<ShortLeaseKey, LeaseList> leases_;
  absl::flat_hash_map<ShortLeaseKey, PendingChanges> pending_changes_;
  Notifier acknowledged_{context_.loop};
  TaskScope removal_task_;
};

}  // namespace shoal
