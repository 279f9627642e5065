#include "client/names/directory_moves.h"

#include "client/client.h"
#include "client/session.h"

namespace shoal {
namespace {

// A rename does not depend on its announcement, so it does not wait long for a set that is down.
constexpr Duration kAnnouncementTimeout = 1500ms;

Task<> send_announcement(Session& session, pb::SetRequest request, Notifier& answered) {
  const Slot slot = get_slot(request.announce_move().directory_id());
  co_await session.router.call_slot(slot, std::move(request));
  answered.notify_all();
}

}  // namespace

Task<> announce_directory_move(Session& session, InodeId directory_id, Location destination) {
  pb::SetRequest request;
  request.set_session_id(session.id);
  request.mutable_announce_move()->set_directory_id(directory_id);
  request.mutable_announce_move()->set_parent_id(destination.directory_id);
  request.mutable_announce_move()->set_name(std::move(destination.name));
  Notifier answered(session.get_loop());
  TaskScope scope;
  scope.spawn(send_announcement(session, std::move(request), answered));
  if (!scope.empty()) co_await answered.wait_for(kAnnouncementTimeout);
}

DirectoryMoveListener::DirectoryMoveListener(Session& session, Hook hook)
    : session_(session), hook_(std::move(hook)) {
  SHOAL_CHECK(session_.move_listener == nullptr);
  session_.move_listener = this;
}

DirectoryMoveListener::~DirectoryMoveListener() { session_.move_listener = nullptr; }

Task<> DirectoryMoveListener::run_hook(pb::Recall announcement) {
  Location destination{announcement.move().parent_id(), announcement.move().name()};
  // Nothing above the root of a session is visible.
  if (announcement.inode_id() != session_.root_id)
    co_await hook_(announcement.inode_id(), std::move(destination));
  session_.acknowledge_recall(announcement);
}

std::unique_ptr<DirectoryMoveListener> Client::watch_directory_moves(DirectoryMoveListener::Hook hook) {
  return std::make_unique<DirectoryMoveListener>(*session_, std::move(hook));
}

}  // namespace shoal
