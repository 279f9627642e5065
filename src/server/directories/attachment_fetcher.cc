#include "server/directories/attachment_fetcher.h"

#include "routing/reachability.h"

namespace shoal {

Task<Result<pb::Attachment>> AttachmentFetcher::fetch_attachment(InodeId directory_id,
                                                                 std::uint64_t session_id) {
  const Promise<Result<pb::Attachment>> promise(context_.loop);
  const auto [position, is_first] = waiters_.try_emplace(directory_id);
  position->second.push_back(promise);
  if (is_first) tasks_.spawn(answer_waiters(directory_id, session_id));
  Result<pb::Attachment> attachment = co_await promise.get_future();
  // An error may be older than this call. The state machine refuses an attachment that is too old, or
  // that is valid only for another session.
  if (!attachment && !is_first) co_return co_await call_home(directory_id, session_id);
  co_return attachment;
}

Task<> AttachmentFetcher::answer_waiters(InodeId directory_id, std::uint64_t session_id) {
  const Result<pb::Attachment> attachment = co_await call_home(directory_id, session_id);
  const auto node = waiters_.extract(directory_id);
  for (const auto& promise : node.mapped()) promise.set_value(attachment);
}

Task<Result<pb::Attachment>> AttachmentFetcher::call_home(InodeId directory_id, std::uint64_t session_id) {
  pb::Attachment attachment;
  attachment.set_directory_id(directory_id);
  attachment.set_requested_at(context_.state.get_clock());
  pb::SetRequest request;
  pb::FetchDirectory& fetch = *request.mutable_fetch_directory();
  fetch.set_directory_id(directory_id);
  fetch.set_attaching_session_id(session_id);
  fetch.set_attaching_set_id(context_.state.get_set_id());
  *fetch.mutable_attaching_slots() = context_.state.get_owned_slots().to_slot_list();
  const SetReply reply =
      co_await call_while_reachable(context_.router, get_slot(directory_id), std::move(request));
  SHOAL_CO_TRY(reply.get_status());
  if (reply.response.outcome().attributes().directory().spread() != pb::SPREAD_WIDE) {
    co_return ErrorCode::kInvalidArgument;
  }
  attachment.set_sole_writer_id(reply.response.sole_writer_id());
  attachment.set_project_id(reply.response.outcome().attributes().project_id());
  co_return attachment;
}

}  // namespace shoal
