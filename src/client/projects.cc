// The calls of a Client that concern projects.
#include "protocol/projects.h"

#include "base/common/escape.h"
#include "client/client.h"
#include "client/file_status.h"
#include "client/session.h"

namespace shoal {
namespace {

// Longer than an election.
constexpr Duration kMinHomeWait = 2s;

// While the project's home is unreachable, returns its last answer, or fails with kNotFound without one.
Task<Result<pb::ProjectStatus>> get_recent_project(Client& client, Session& session, ProjectId project_id) {
  std::optional<Result<pb::ProjectStatus>> status;
  Notifier answered(session.get_loop());
  const auto ask_home = [&]() -> Task<> {
    status = co_await client.get_project(project_id);
    answered.notify_all();
  };
  TaskScope request;
  request.spawn(ask_home());
  while (!status) {
    co_await answered.wait_for(kMinHomeWait);
    if (status || !session.router.is_unreachable(session.router.find_owner(get_slot(project_id)))) continue;
    const pb::ProjectStatus* last_status = session.last_project_statuses.find(project_id);
    if (last_status == nullptr) co_return ErrorCode::kNotFound;
    co_return *last_status;
  }
  if (*status) session.last_project_statuses[project_id] = **status;
  co_return *std::move(status);
}

}  // namespace

InodeId Client::get_root_id() const { return session_->root_id; }

Task<Result<Attributes>> Client::lookup_project(std::string path) {
  if (path.empty()) co_return Error{ErrorCode::kInvalidArgument, "the path of the project is empty"};
  Result<Attributes> root = co_await lookup_path(path);
  if (!root) {
    co_return make_error(root.code(), "cannot resolve {} from the root of the volume: {}", escape_name(path),
                         root.error().to_string());
  }
  if (root->project_id == root->inode_id) co_return root;
  co_return make_error(ErrorCode::kInvalidArgument, "{} is not {}", escape_name(path),
                       root->project_id == kNoProject ? "a project" : "the root of its project");
}

Task<Status> Client::select_project(std::string path) {
  SHOAL_CO_ASSIGN(const Attributes root, co_await lookup_project(std::move(path)));
  session_->root_id = root.inode_id;
  co_return {};
}

Task<Result<pb::ProjectStatus>> Client::get_project(InodeId project_id) {
  pb::SetRequest request;
  request.set_get_project(project_id);
  const SetReply reply = co_await session_->router.call_slot(get_slot(project_id), std::move(request));
  SHOAL_CO_TRY(reply.get_status());
  const auto& statuses = reply.response.project_statuses();
  if (statuses.empty() || !statuses[0].has_project()) co_return ErrorCode::kNotFound;
  co_return statuses[0];
}

Task<Status> Client::set_project(pb::SetProject changes) {
  const Slot slot = get_slot(changes.project_id());
  pb::SetRequest request;
  *request.mutable_set_project() = std::move(changes);
  const SetReply reply = co_await session_->call_mutation(slot, std::move(request));
  co_return reply.get_status();
}

Task<Result<Capacity>> Client::get_capacity(InodeId inode_id) {
  Capacity capacity;
  SHOAL_CO_ASSIGN(capacity.usage, co_await get_usage());
  // The session has imported the attributes of every inode that its caller can name.
  if (inode_id <= kRootInodeId || !session_->has_seen_project) co_return capacity;
  // A removed inode or project has no quota.
  const Result<Attributes> inode = co_await get_permissions(inode_id);
  if (inode.code() == ErrorCode::kNotFound || (inode && inode->project_id == kNoProject)) co_return capacity;
  SHOAL_CO_TRY(inode);
  const Result<pb::ProjectStatus> status = co_await get_recent_project(*this, *session_, inode->project_id);
  if (status.code() == ErrorCode::kNotFound) co_return capacity;
  SHOAL_CO_TRY(status);
  // A limit of bytes does not limit the inodes.
  capacity.max_inode_count = to_statvfs(capacity).f_files;
  pb::VolumeUsage& usage = capacity.usage;
  if (status->project().has_max_bytes()) {
    const std::uint64_t free_bytes =
        std::max<std::int64_t>(Headroom(status->project(), status->usage()).bytes, 0);
    usage.set_total_bytes(status->project().max_bytes());
    usage.set_available_bytes(free_bytes);
    usage.set_usable_bytes(std::min(usage.usable_bytes(), free_bytes));
  }
  if (status->project().has_max_files()) {
    capacity.max_inode_count = status->project().max_files();
    usage.set_inode_count(status->usage().files());
  }
  co_return capacity;
}

}  // namespace shoal
