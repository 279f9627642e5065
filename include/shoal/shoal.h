/* libshoal: access to a ShoalFS volume without a mount. The manual is library.md.
 *
 * - Results: a call returns 0, a count or an offset on success, and a negative errno on failure. errno is
 *   unspecified.
 * - Paths are relative to the root of the volume, with or without a leading '/'. Symbolic links are followed
 *   where the POSIX call of the same name follows them. An absolute link target starts at that root.
 * - Durability: every change is durable and visible to all clients when its call returns. The exception
 *   is SHOAL_O_WRITE_BEHIND.
 * - Failures: calls block during a failover. After request_timeout they return -ETIMEDOUT, and a change may
 *   or may not have taken effect.
 * - Threads: any number may use one client or file at once. A directory stream is for one thread at a time.
 *   No call may overlap or follow the one that frees its handle.
 * - A child of fork gets -EBADF from inherited handles, and must call exec before it connects.
 */
#pragma once

#include <fcntl.h>
#include <stddef.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/types.h>
#include <time.h>

#ifdef __cplusplus
extern "C" {
#endif

/* NOLINTBEGIN(modernize-*, readability-identifier-naming): this header is C. */

struct timespec; /* <time.h> lacks it in strict C99. */

typedef struct shoal_client shoal_client;
typedef struct shoal_file shoal_file;
typedef struct shoal_directory shoal_directory;

typedef struct shoal_directory_entry {
  ino_t inode_id;
  mode_t file_type; /* The S_IFMT bits of the mode. */
  char name[256];   /* NUL-terminated. */
} shoal_directory_entry;

/* For shoal_rename and shoal_publish: fail with -EEXIST if the destination exists. */
#define SHOAL_NOREPLACE 1u

/* Describes the calling thread's last failed call. Never NULL; valid until that thread's next call. */
const char* shoal_get_last_error(void);

/* Sessions. */

/* Reads the client.toml at config_path, and waits at most timeout_ms for the first server's answer. The
 * client keeps the effective uid and gid, the supplementary groups and the umask that the process has now. */
int shoal_connect(const char* config_path, unsigned timeout_ms, shoal_client** client);
/* Space for files, counting one replica. */
int shoal_statvfs(shoal_client* client, struct statvfs* status);
/* Frees the client. Returns -EBUSY, and frees nothing, while it has an open file or directory stream. */
int shoal_disconnect(shoal_client* client);

/* Creates or replaces a regular file atomically and durably: readers see no part of the content until they
 * see all of it. A symbolic link at path is replaced, not followed. flags is 0 or SHOAL_NOREPLACE. */
int shoal_publish(shoal_client* client, const char* path, const void* content, size_t length, mode_t mode,
                  unsigned flags);

/* Regular files. */

/* A flag of shoal_open. Bursts of writes at the end of the file are visible when they return, but durable
 * only after shoal_fsync or shoal_close. Once one is lost, those calls and all writes of the file's open
 * handles fail. A file that may lack such writes is incomplete: reads give -EIO until it is emptied, or its
 * owner removes the extended attribute "system.shoal.incomplete". O_SYNC and O_DSYNC cancel the flag. */
#define SHOAL_O_WRITE_BEHIND 0x40000000

/* flags is O_RDONLY, O_WRONLY or O_RDWR, with any of O_CREAT, O_EXCL, O_TRUNC, O_NOFOLLOW, O_SYNC, O_DSYNC,
 * O_NOATIME, O_CLOEXEC and SHOAL_O_WRITE_BEHIND. Any other is -EINVAL. The file stays usable after its last
 * link is removed. */
int shoal_open(shoal_client* client, const char* path, int flags, mode_t mode, shoal_file** file);
/* Returns fewer than length bytes only at the end of the file. */
ssize_t shoal_pread(shoal_file* file, void* buffer, size_t length, off_t offset);
/* Returns length. After a failure, any part of the range may have been written. */
ssize_t shoal_pwrite(shoal_file* file, const void* content, size_t length, off_t offset);
/* As shoal_pwrite, but writes one aligned MiB at a time, and returns a short count if a later one lacks
 * space. The rest of the range is then unchanged, as all of it is after -ENOSPC. */
ssize_t shoal_pwrite_ordered(shoal_file* file, const void* content, size_t length, off_t offset);
/* Writes at the end of the file, atomically with respect to all clients, and returns length. Stores the
 * position of the first byte in *offset unless offset is NULL. length is from 1 byte to 64 MiB. */
ssize_t shoal_append(shoal_file* file, const void* content, size_t length, off_t* offset);
int shoal_ftruncate(shoal_file* file, off_t length);
/* Frees a range, which then reads as zeros. The size does not change. */
int shoal_punch_hole(shoal_file* file, off_t offset, off_t length);
/* As fallocate(2). mode is 0 or FALLOC_FL_ZERO_RANGE, optionally with FALLOC_FL_KEEP_SIZE, or
 * FALLOC_FL_PUNCH_HOLE with it. It reserves no space, but is -ENOSPC if the volume cannot hold the range now.
 */
int shoal_fallocate(shoal_file* file, int mode, off_t offset, off_t length);
/* Returns what lseek returns for whence SEEK_DATA or SEEK_HOLE. A file has no current position. */
off_t shoal_seek(shoal_file* file, off_t offset, int whence);
int shoal_fstat(shoal_file* file, struct stat* status);
int shoal_fsync(shoal_file* file);
/* Syncs a writable file and releases its locks. Frees the file even if that fails. */
int shoal_close(shoal_file* file);

/* Advisory locks. They belong to the shoal_file, and also exclude the locks of mounts. type is F_RDLCK,
 * F_WRLCK or F_UNLCK. A conflict is -EAGAIN after timeout_ms; a negative timeout_ms waits without limit.
 * Every change of a lock first syncs the file. Once locks have expired, I/O on the file is -EIO until they
 * are unlocked. */

/* As flock(2). */
int shoal_lock_file(shoal_file* file, int type, int timeout_ms);
/* As fcntl(2) with F_OFD_SETLK. A length of 0 extends to the end of the file, however far that moves. */
int shoal_lock_range(shoal_file* file, int type, off_t offset, off_t length, int timeout_ms);
/* Returns 1 after storing another owner's conflicting range lock in *conflict, and 0 if there is none. */
int shoal_find_range_lock(shoal_file* file, int type, off_t offset, off_t length, struct flock* conflict);

/* Mode, owner, size and times. */

/* As access(2), but for the identity that the client keeps. */
int shoal_access(shoal_client* client, const char* path, int access_mask);
int shoal_chmod(shoal_client* client, const char* path, mode_t mode);
int shoal_fchmod(shoal_file* file, mode_t mode);
/* An id of -1 is left unchanged. */
int shoal_chown(shoal_client* client, const char* path, uid_t uid, gid_t gid);
int shoal_lchown(shoal_client* client, const char* path, uid_t uid, gid_t gid);
int shoal_fchown(shoal_file* file, uid_t uid, gid_t gid);
int shoal_truncate(shoal_client* client, const char* path, off_t length);
/* As for utimensat(2), times is NULL or has the access and the modification time. */
int shoal_utimens(shoal_client* client, const char* path, const struct timespec* times);
int shoal_lutimens(shoal_client* client, const char* path, const struct timespec* times);
int shoal_futimens(shoal_file* file, const struct timespec* times);

/* Extended attributes in the "user." namespace, and the ACLs "system.posix_acl_access" and
 * "system.posix_acl_default", as in xattr(7). A size of 0 asks for the result's length. */

ssize_t shoal_getxattr(shoal_client* client, const char* path, const char* name, void* buffer, size_t size);
ssize_t shoal_fgetxattr(shoal_file* file, const char* name, void* buffer, size_t size);
ssize_t shoal_listxattr(shoal_client* client, const char* path, char* buffer, size_t size);
ssize_t shoal_flistxattr(shoal_file* file, char* buffer, size_t size);
/* flags is 0, or XATTR_CREATE or XATTR_REPLACE from <sys/xattr.h>. */
int shoal_setxattr(shoal_client* client, const char* path, const char* name, const void* value, size_t length,
                   int flags);
int shoal_fsetxattr(shoal_file* file, const char* name, const void* value, size_t length, int flags);
int shoal_removexattr(shoal_client* client, const char* path, const char* name);
int shoal_fremovexattr(shoal_file* file, const char* name);

/* Names. */

int shoal_stat(shoal_client* client, const char* path, struct stat* status);
int shoal_lstat(shoal_client* client, const char* path, struct stat* status);
int shoal_mkdir(shoal_client* client, const char* path, mode_t mode);
int shoal_rmdir(shoal_client* client, const char* path);
int shoal_unlink(shoal_client* client, const char* path);
/* flags is 0 or SHOAL_NOREPLACE. */
int shoal_rename(shoal_client* client, const char* old_path, const char* new_path, unsigned flags);
/* As on Linux, a symbolic link at old_path is not followed. */
int shoal_link(shoal_client* client, const char* old_path, const char* new_path);
int shoal_symlink(shoal_client* client, const char* target, const char* path);
/* Copies at most size bytes of the target, without a NUL, and returns their number. */
ssize_t shoal_readlink(shoal_client* client, const char* path, char* buffer, size_t size);

/* Directory streams: the entries at the time of the first shoal_readdir, unordered, without "." and "..". */

int shoal_opendir(shoal_client* client, const char* path, shoal_directory** directory);
/* Returns 1 after filling *entry, and 0 at the end. */
int shoal_readdir(shoal_directory* directory, shoal_directory_entry* entry);
int shoal_closedir(shoal_directory* directory);

/* NOLINTEND(modernize-*, readability-identifier-naming) */

#ifdef __cplusplus
}
#endif
