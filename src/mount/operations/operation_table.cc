#include "mount/operations/operation_table.h"

#include <sys/file.h>
#include <sys/xattr.h>

#include <span>

#include "base/common/bulk_memory.h"
#include "client/locks/lock_conversion.h"
#include "mount/kernel/kernel_session.h"
#include "mount/kernel/stat_conversion.h"

namespace shoal {
namespace {

KernelSession& get_session(fuse_req_t request) {
  return *static_cast<KernelSession*>(fuse_req_userdata(request));
}

FileSystem& get_file_system(fuse_req_t request) { return get_session(request).get_file_system(); }

// The arguments must own their data, because libfuse reuses its buffer for the next request.
template <typename Operation, typename... Arguments>
void dispatch(fuse_req_t request, Operation operation, Arguments... arguments) {
  get_file_system(request).start_operation(request, get_session(request).get_request_flags(), operation,
                                           std::move(arguments)...);
}

void add_name_operations(fuse_lowlevel_ops& table) {
  table.lookup = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    dispatch(request, &FileSystem::look_up_name, NodeLocation{parent, name});
  };
  table.forget = [](fuse_req_t request, fuse_ino_t node_id, std::uint64_t lookup_count) {
    get_file_system(request).forget_node(node_id, lookup_count);
    fuse_reply_none(request);
  };
  table.forget_multi = [](fuse_req_t request, std::size_t count, fuse_forget_data* items) {
    for (const fuse_forget_data& item : std::span(items, count)) {
      get_file_system(request).forget_node(item.ino, item.nlookup);
    }
    fuse_reply_none(request);
  };
  table.mknod = [](fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode, dev_t device) {
    if (S_ISREG(mode))
      return dispatch(request, &FileSystem::create_regular_node, NodeLocation{parent, name}, mode);
    dispatch(request, &FileSystem::create_node, NodeLocation{parent, name},
             NewFile{.mode = mode, .device = device});
  };
  table.mkdir = [](fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode) {
    dispatch(request, &FileSystem::create_node, NodeLocation{parent, name}, NewFile{.mode = S_IFDIR | mode});
  };
  table.symlink = [](fuse_req_t request, const char* target, fuse_ino_t parent, const char* name) {
    dispatch(request, &FileSystem::create_node, NodeLocation{parent, name},
             NewFile{.mode = S_IFLNK | ACCESSPERMS, .symlink_target = target});
  };
  table.link = [](fuse_req_t request, fuse_ino_t node_id, fuse_ino_t parent, const char* name) {
    dispatch(request, &FileSystem::create_link, node_id, NodeLocation{parent, name});
  };
  table.unlink = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    dispatch(request, &FileSystem::remove_file, NodeLocation{parent, name});
  };
  table.rmdir = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    dispatch(request, &FileSystem::remove_directory, NodeLocation{parent, name});
  };
  table.rename = [](fuse_req_t request, fuse_ino_t parent, const char* name, fuse_ino_t new_parent,
                    const char* new_name, unsigned flags) {
    dispatch(request, &FileSystem::rename_entry, NodeLocation{parent, name},
             NodeLocation{new_parent, new_name}, flags);
  };
}

void add_inode_operations(fuse_lowlevel_ops& table) {
  table.getattr = [](fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info) {
    if (info != nullptr) return dispatch(request, &FileSystem::validate_cache, node_id, info->fh);
    dispatch(request, &FileSystem::check_and_get_attributes, node_id);
  };
  // The kernel passes a handle only for ftruncate, after it has checked that the descriptor is writable.
  table.setattr = [](fuse_req_t request, fuse_ino_t node_id, struct stat* values, int field_mask,
                     fuse_file_info* info) {
    dispatch(request, &FileSystem::set_attributes, node_id, to_attribute_changes(*values, field_mask),
             info != nullptr ? std::optional(info->fh) : std::nullopt);
  };
  table.readlink = [](fuse_req_t request, fuse_ino_t node_id) {
    dispatch(request, &FileSystem::read_symlink, node_id);
  };
  table.statfs = [](fuse_req_t request, fuse_ino_t node_id) {
    dispatch(request, &FileSystem::get_usage, node_id);
  };
}

void add_file_operations(fuse_lowlevel_ops& table) {
  table.create = [](fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                    fuse_file_info* info) {
    dispatch(request, &FileSystem::create_file, NodeLocation{parent, name}, mode, info->flags);
  };
  table.open = [](fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info) {
    dispatch(request, &FileSystem::open_file, node_id, info->flags);
  };
  table.read = [](fuse_req_t request, fuse_ino_t /*node_id*/, std::size_t length, off_t offset,
                  fuse_file_info* info) { dispatch(request, &FileSystem::read_file, *info, offset, length); };
  table.write = [](fuse_req_t request, fuse_ino_t /*node_id*/, const char* content, std::size_t length,
                   off_t offset, fuse_file_info* info) {
    const Bytes buffer = copy_to_buffer({content, length});
    if (info->writepage) return dispatch(request, &FileSystem::write_back, info->fh, offset, buffer);
    dispatch(request, &FileSystem::write_file, *info, offset, buffer);
  };
  table.fallocate = [](fuse_req_t request, fuse_ino_t /*node_id*/, int mode, off_t offset, off_t length,
                       fuse_file_info* info) {
    dispatch(request, &FileSystem::allocate_range, info->fh, mode, offset, length);
  };
  table.lseek = [](fuse_req_t request, fuse_ino_t /*node_id*/, off_t offset, int whence,
                   fuse_file_info* info) {
    dispatch(request, &FileSystem::seek_file, info->fh, offset,
             whence == SEEK_DATA ? SeekTarget::kData : SeekTarget::kHole);
  };
  table.fsync = [](fuse_req_t request, fuse_ino_t /*node_id*/, int /*is_data_only*/, fuse_file_info* info) {
    dispatch(request, &FileSystem::sync_file, info->fh);
  };
  table.flush = [](fuse_req_t request, fuse_ino_t /*node_id*/, fuse_file_info* info) {
    dispatch(request, &FileSystem::flush_file, *info);
  };
  table.release = [](fuse_req_t request, fuse_ino_t /*node_id*/, fuse_file_info* info) {
    dispatch(request, &FileSystem::release_file, *info);
  };
}

void add_lock_operations(fuse_lowlevel_ops& table) {
  table.getlk = [](fuse_req_t request, fuse_ino_t /*node_id*/, fuse_file_info* info, struct flock* range) {
    dispatch(request, range->l_type == F_UNLCK ? &FileSystem::find_own_lock : &FileSystem::test_lock,
             info->fh, to_file_lock(info->lock_owner, *range));
  };
  table.setlk = [](fuse_req_t request, fuse_ino_t /*node_id*/, fuse_file_info* info, struct flock* range,
                   int is_blocking) {
    const pb::FileLock lock = to_file_lock(info->lock_owner, *range);
    if (range->l_type == F_UNLCK) {
      dispatch(request, &FileSystem::release_lock, info->fh, lock);
    } else {
      dispatch(request, &FileSystem::acquire_lock, info->fh, lock, is_blocking != 0);
    }
  };
  table.flock = [](fuse_req_t request, fuse_ino_t /*node_id*/, fuse_file_info* info, int operation) {
    pb::FileLock lock = make_whole_file_lock(info->lock_owner, /*is_flock=*/true);
    lock.set_is_exclusive((operation & LOCK_EX) != 0);
    if ((operation & LOCK_UN) != 0) {
      dispatch(request, &FileSystem::release_lock, info->fh, lock);
    } else {
      dispatch(request, &FileSystem::acquire_lock, info->fh, lock, (operation & LOCK_NB) == 0);
    }
  };
}

// READDIRPLUS gains nothing: files have timeouts of 0, so the kernel looks each name up again.
void add_directory_operations(fuse_lowlevel_ops& table) {
  table.opendir = [](fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info) {
    dispatch(request, &FileSystem::open_directory, node_id, info->flags);
  };
  table.readdir = [](fuse_req_t request, fuse_ino_t /*node_id*/, std::size_t max_size, off_t offset,
                     fuse_file_info* info) {
    dispatch(request, &FileSystem::read_directory, info->fh, offset, max_size);
  };
  table.releasedir = [](fuse_req_t request, fuse_ino_t /*node_id*/, fuse_file_info* info) {
    dispatch(request, &FileSystem::release_directory, info->fh);
  };
}

void add_extended_attribute_operations(fuse_lowlevel_ops& table) {
  table.getxattr = [](fuse_req_t request, fuse_ino_t node_id, const char* name, std::size_t max_size) {
    dispatch(request, &FileSystem::get_extended_attribute, node_id, std::string(name), max_size);
  };
  table.listxattr = [](fuse_req_t request, fuse_ino_t node_id, std::size_t max_size) {
    dispatch(request, &FileSystem::list_extended_attributes, node_id, max_size);
  };
  table.setxattr = [](fuse_req_t request, fuse_ino_t node_id, const char* name, const char* value,
                      std::size_t size, int flags) {
    dispatch(request, &FileSystem::set_extended_attribute, node_id, std::string(name),
             std::string(value, size), flags);
  };
  table.removexattr = [](fuse_req_t request, fuse_ino_t node_id, const char* name) {
    dispatch(request, &FileSystem::set_extended_attribute, node_id, std::string(name), std::nullopt,
             XATTR_REPLACE);
  };
}

}  // namespace

fuse_lowlevel_ops make_operation_table() {
  fuse_lowlevel_ops table = {};
  table.init = [](void* session, fuse_conn_info* connection) {
    static_cast<KernelSession*>(session)->configure_connection(*connection);
  };
  add_name_operations(table);
  add_inode_operations(table);
  add_file_operations(table);
  add_lock_operations(table);
  add_directory_operations(table);
  add_extended_attribute_operations(table);
  return table;
}

}  // namespace shoal
