#include "client/walk/inode_selection.h"

#include <absl/container/flat_hash_set.h>

namespace shoal {
namespace {

void add_inode_id(pb::SetRequest& request, InodeId inode_id) {
  if (request.has_read_snapshot()) {
    request.mutable_read_snapshot()->mutable_batch()->add_inode_ids(inode_id);
  } else {
    request.mutable_get_many_attributes()->add_inode_ids(inode_id);
  }
}

}  // namespace

Task<Status> decide_inodes(Router& router, const pb::SetRequest& request, InodeSelection& selection) {
  if (selection.undecided_ids.empty()) co_return {};
  std::multimap<Slot, InodeId> batch;
  for (const InodeId inode_id : selection.undecided_ids)
    batch.emplace_hint(batch.end(), get_slot(inode_id), inode_id);
  SHOAL_CO_ASSIGN(std::vector<SetReply> replies,
                  co_await router.call_item_owners(batch, request, add_inode_id));
  absl::flat_hash_set<InodeId> rejected_ids;
  for (SetReply& reply : replies) {
    const auto& inode_ids = reply.response.rejected_inode_ids();
    rejected_ids.reserve(rejected_ids.size() + inode_ids.size());
    rejected_ids.insert(inode_ids.begin(), inode_ids.end());
    selection.matches.reserve(selection.matches.size() + reply.response.many_attributes_size());
    for (auto& matches = *reply.response.mutable_many_attributes(); !matches.empty();) {
      std::unique_ptr<pb::Attributes> attributes(matches.ReleaseLast());
      const InodeId inode_id = attributes->inode_id();
      selection.matches.emplace(inode_id, std::move(attributes));
    }
  }
  std::erase_if(selection.undecided_ids, [&](InodeId inode_id) {
    return rejected_ids.contains(inode_id) || selection.matches.contains(inode_id);
  });
  co_return {};
}

Task<Result<InodeSelection>> select_inodes(Router& router, std::vector<InodeId> inode_ids,
                                           const pb::InodeFilter& filter) {
  pb::SetRequest request;
  *request.mutable_get_many_attributes()->mutable_filter() = filter;
  InodeSelection selection{.undecided_ids = std::move(inode_ids)};
  SHOAL_CO_TRY(co_await decide_inodes(router, request, selection));
  co_return std::move(selection);
}

}  // namespace shoal
