// What a Client tells the servers about itself, for `shoal clients` and `shoal top`.
#include <sys/utsname.h>
#include <unistd.h>

#include <cerrno>

#include "base/common/version.h"
#include "client/client.h"
#include "client/session.h"
#include "protocol/client_rules.h"

namespace shoal {
namespace {

// With a host name and a version, they fit in kMaxClientDescriptionSize.
constexpr std::size_t kMaxProgramNameLength = 64;
constexpr std::size_t kMaxMountPointLength = 512;

}  // namespace

void Client::describe_process(const std::string& mount_point) {
  utsname system = {};
  ::uname(&system);
  pb::ClientDescription description;
  description.set_host_name(system.nodename);
  description.set_process_id(::getpid());
  description.set_program_name(std::string(program_invocation_short_name).substr(0, kMaxProgramNameLength));
  description.set_mount_point(mount_point.substr(0, kMaxMountPointLength));
  description.set_version(std::string(get_release_version()));
  session_->router.set_client_description(std::move(description));
  set_caller_uid(::geteuid());
}

void Client::set_caller_uid(std::uint32_t uid) { session_->router.set_caller_uid(uid); }

Task<> Client::announce_presence() {
  const Slot slot = get_slot(session_->id);
  pb::SetRequest request;
  request.mutable_ping();
  static_cast<void>(co_await session_->router.call_owners(SlotSet({slot, slot + 1}), std::move(request)));
}

std::uint64_t Client::get_id() const { return session_->id; }

}  // namespace shoal
