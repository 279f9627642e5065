#include "tools/fsck/loss_acceptance.h"

#include <sys/stat.h>

#include <filesystem>

#include "base/common/escape.h"
#include "client/client.h"
#include "client/names/lookup.h"
#include "client/session.h"
#include "protocol/projects.h"
#include "tools/admin/file_locator.h"
#include "tools/fsck/block_map_repair.h"
#include "tools/fsck/volume_reader.h"

namespace shoal::fsck {
namespace {

constexpr std::size_t kMaxConcurrentEntryCount = 64;

class LossAcceptor {
 public:
  LossAcceptor(Transport& transport, const RouterOptions& options, AcceptanceLogger log_acceptance)
      : client_(transport, options),
        session_(transport, options),
        log_acceptance_(std::move(log_acceptance)) {}

  Task<Status> accept_paths(std::vector<std::string> paths, Duration timeout) {
    SHOAL_CO_TRY(co_await client_.connect(timeout));
    SHOAL_CO_TRY(co_await session_.router.fetch_layout(timeout));
    for (const std::string& path : paths) SHOAL_CO_TRY(co_await accept_path(path));
    while (!pending_directories_.empty()) {
      Directory directory = std::move(pending_directories_.back());
      pending_directories_.pop_back();
      const Status status = co_await accept_directory(std::move(directory));
      if (status.code() != ErrorCode::kNotFound) SHOAL_CO_TRY(status);
    }
    for (const Directory& project : given_projects_)
      SHOAL_CO_TRY(co_await accept_project(project, AcceptanceKind::kClearedOnlyProject));
    co_await client_.disconnect(timeout);
    co_return {};
  }

 private:
  struct Directory {
    InodeId inode_id = 0;
    std::filesystem::path path;
  };

  Task<Status> accept_path(const std::string& given_path) {
    if (given_path.empty()) co_return Error{ErrorCode::kInvalidArgument, "the path to accept is empty"};
    // The last component removes a trailing separator.
    const std::filesystem::path path =
        (std::filesystem::path("/") / given_path / "").lexically_normal().parent_path();
    if (!path.has_filename()) {
      pending_directories_.push_back({kRootInodeId, "/"});
      co_return {};
    }
    SHOAL_CO_ASSIGN(const FileLocation parent, co_await locate_file(session_.router, path.parent_path()));
    const Directory directory{parent.attributes.inode_id(), path.parent_path()};
    const Location location{directory.inode_id, path.filename()};
    const Result<pb::Outcome> outcome = co_await fetch_entry(session_, location);
    if (!outcome) {
      co_return make_error(outcome.code(), "cannot resolve {}: {}", escape_name(given_path),
                           outcome.error().to_string());
    }
    DirectoryEntry entry;
    entry.name = location.name;
    entry.inode_id = outcome->entry().inode_id();
    entry.file_type = outcome->entry().file_type();
    co_return co_await accept_entry(directory, entry, /*is_given_path=*/true);
  }

  Task<Status> accept_directory(Directory directory) {
    const std::unique_ptr<DirectoryStream> stream = client_.open_directory(directory.inode_id);
    while (true) {
      SHOAL_CO_ASSIGN(const std::vector<DirectoryEntry> entries, co_await stream->read_page());
      if (entries.empty()) co_return {};
      for (std::span<const DirectoryEntry> remaining = entries; !remaining.empty();) {
        const auto batch = remaining.first(std::min<std::size_t>(remaining.size(), kMaxBatchItemCount));
        remaining = remaining.subspan(batch.size());
        SHOAL_CO_TRY(co_await accept_entries(directory, batch));
      }
    }
  }

  Task<Status> accept_entries(const Directory& directory, std::span<const DirectoryEntry> entries) {
    std::vector<InodeId> inode_ids;
    for (const DirectoryEntry& entry : entries) {
      if (!S_ISDIR(entry.file_type)) inode_ids.push_back(entry.inode_id);
    }
    SHOAL_CO_ASSIGN(const auto files, co_await fetch_attributes(session_.router, std::move(inode_ids)));
    std::vector<Task<Status>> acceptances;
    for (const DirectoryEntry& entry : entries) {
      const auto file = files.find(entry.inode_id);
      if (file == files.end() || file->second.is_suspect() || file->second.has_open_tail())
        acceptances.push_back(accept_entry(directory, entry, /*is_given_path=*/false));
    }
    const std::vector<Status> statuses =
        co_await await_all(session_.get_loop(), std::move(acceptances), kMaxConcurrentEntryCount);
    for (const Status& status : statuses) SHOAL_CO_TRY(status);
    co_return {};
  }

  Task<Status> accept_entry(const Directory& directory, const DirectoryEntry& entry, bool is_given_path) {
    pb::SetRequest request;
    request.set_get_inode(entry.inode_id);
    SetReply reply = co_await session_.router.call_slot(get_slot(entry.inode_id), request);
    if (reply.get_code() == ErrorCode::kNotFound) co_return co_await remove_dangling_name(directory, entry);
    SHOAL_CO_TRY(reply.get_status());
    const std::filesystem::path path = directory.path / entry.name;
    if (is_project_root(reply.response.inode().attributes())) {
      const Directory project{entry.inode_id, path};
      if (is_given_path) {
        SHOAL_CO_ASSIGN(const bool is_suspect, co_await is_suspect_project(project.inode_id));
        // The acceptance of a project's limits and snapshots says nothing about its files.
        if (is_suspect) {
          given_projects_.push_back(project);
          co_return {};
        }
      } else {
        SHOAL_CO_TRY(co_await accept_project(project, AcceptanceKind::kClearedProjectMark));
      }
    }
    if (S_ISDIR(entry.file_type)) pending_directories_.push_back({entry.inode_id, path});
    const pb::Attributes& attributes = reply.response.inode().attributes();
    if (!attributes.is_suspect() && !attributes.has_open_tail()) co_return {};
    // The recovery that set the mark has done this, unless it was one of a release up to 0.4.0.
    if (attributes.is_suspect()) SHOAL_CO_TRY(co_await repair_block_map(session_, attributes));
    request.mutable_set_attributes()->set_inode_id(entry.inode_id);
    request.mutable_set_attributes()->set_accepts_content(attributes.is_suspect());
    request.mutable_set_attributes()->set_removes_open_tail(attributes.has_open_tail());
    reply = co_await session_.call_mutation(get_slot(entry.inode_id), std::move(request));
    SHOAL_CO_TRY(reply.get_status());
    log_acceptance_(path, AcceptanceKind::kClearedMark);
    co_return {};
  }

  Task<Result<bool>> is_suspect_project(ProjectId project_id) {
    const Result<pb::ProjectStatus> status = co_await client_.get_project(project_id);
    if (status.code() == ErrorCode::kNotFound) co_return false;
    SHOAL_CO_TRY(status);
    co_return status->project().is_suspect();
  }

  Task<Status> accept_project(const Directory& project, AcceptanceKind kind) {
    SHOAL_CO_ASSIGN(const bool is_suspect, co_await is_suspect_project(project.inode_id));
    if (!is_suspect) co_return {};
    pb::SetProject changes;
    changes.set_project_id(project.inode_id);
    changes.set_is_suspect(false);
    SHOAL_CO_TRY(co_await client_.set_project(std::move(changes)));
    log_acceptance_(project.path, kind);
    co_return {};
  }

  Task<Status> remove_dangling_name(const Directory& directory, const DirectoryEntry& entry) {
    const Location location{directory.inode_id, entry.name};
    Task<Status> removal = S_ISDIR(entry.file_type) ? client_.remove_directory(location, entry.inode_id)
                                                    : client_.unlink(location, entry.inode_id);
    const Status status = co_await removal;
    // A client has removed or replaced the name since it was read.
    if (status.code() == ErrorCode::kNotFound || status.code() == ErrorCode::kStaleHandle) co_return {};
    if (!status) {
      co_return make_error(status.code(), "cannot remove {}: {}",
                           escape_name((directory.path / entry.name).native()), status.error().to_string());
    }
    log_acceptance_(directory.path / entry.name, AcceptanceKind::kRemovedName);
    co_return {};
  }

  Client client_;
  Session session_;  // For the requests that no operation of a Client sends.
  AcceptanceLogger log_acceptance_;
  std::vector<Directory> pending_directories_;
  std::vector<Directory> given_projects_;  // The given paths that are roots of marked projects.
};

}  // namespace

Task<Status> accept_losses(AdminClient& admin, std::vector<std::string> paths, Duration request_timeout,
                           AcceptanceLogger log_acceptance) {
  SHOAL_CO_ASSIGN(const VolumeLayout layout, co_await admin.fetch_layout());
  LossAcceptor acceptor(admin.get_transport(), make_router_options(layout, request_timeout),
                        std::move(log_acceptance));
  co_return co_await acceptor.accept_paths(std::move(paths), request_timeout);
}

}  // namespace shoal::fsck
