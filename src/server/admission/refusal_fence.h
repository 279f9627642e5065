// Lets a leader refuse a mutation for good without a log entry. See journal/full-volume.md.
//
// A mutation that has a leader_token has had one in every copy, and a leader proposes only the copies with
// its present token. Any other leader's copy has therefore been applied by now or never will be, and this
// leader remembers what it has refused for as long as its token lasts.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "server/service/leader_context.h"

namespace shoal {

class RefusalFence {
  using RequestId = std::pair<std::uint64_t, std::uint64_t>;  // Session id and sequence.

 public:
  // Exists while a copy of the request may be on its way through the log.
  class Proposal {
   public:
    Proposal(RefusalFence& fence, const pb::RetryId& retry_id);
    Proposal(const Proposal&) = delete;
    Proposal& operator=(const Proposal&) = delete;
    ~Proposal();

   private:
    RefusalFence& fence_;
    RequestId request_id_;
  };

  explicit RefusalFence(LeaderContext& context) : context_(context) { replace_token(); }

  [[nodiscard]] std::uint64_t get_token() const { return token_; }
  // Returns false unless no copy of `request` has taken effect or can do so. Requires that the set owns its
  // slot.
  bool try_record_refusal(const pb::SetRequest& request, ErrorCode code);
  // Call right before creating a Proposal. Fails with the recorded refusal, or with kUnavailable for an old
  // token.
  [[nodiscard]] Status check_request(const pb::SetRequest& request) const;

 private:
  static RequestId get_request_id(const pb::RetryId& retry_id) {
    return {retry_id.session_id(), retry_id.sequence()};
  }
  void replace_token();

  LeaderContext& context_;
  std::uint64_t token_ = 0;
  absl::flat_hash_map<RequestId, ErrorCode> refusals_;
  absl::flat_hash_map<RequestId, std::uint32_t> proposal_counts_;
};

}  // namespace shoal
