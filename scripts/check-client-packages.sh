#!/bin/bash
# Checks the client archive and the package shoalfs-client against a running local cluster.
# check-package.sh runs it in a new mount namespace, where the system directories get temporary overlays.
# Usage: unshare --mount check-client-packages.sh CLUSTER_DIRECTORY EMPTY_DIRECTORY
set -euo pipefail
# shellcheck source=scripts/lib/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/lib/common.sh"

[[ ! /proc/$$/ns/mnt -ef /proc/$PPID/ns/mnt ]] || exit_with_error "run this script through unshare --mount"
cluster_directory=$1
work_directory=$2
config_path=$cluster_directory/client.toml
root=$work_directory/root
# The dynamic loader splits a library path at a colon, and expands a dollar sign.
# shellcheck disable=SC2016
archive_prefix='/opt/any path:$LIB'
mount_point=$root/mnt
log_path=$root/mount.log

unmount_after_failure() { umount --quiet --lazy --no-canonicalize "$mount_point" 2>/dev/null || true; }
trap unmount_after_failure EXIT

# Usage: expect_failure MESSAGE COMMAND...
expect_failure() {
  local output
  if output=$("${@:2}" 2>&1); then exit_with_error "expected a failure of: ${*:2}"; fi
  [[ $output == *"$1"* ]] || exit_with_error "expected '$1' from '${*:2}', got: $output"
}

get_mount_pid() { grep -oP 'process \K[0-9]+(?= serves)' "$log_path" | tail -n 1; }

# Sets child_pid to a child of the mount process that has the name $1, and another id than $2.
find_child_process() {
  for child_pid in $(cat "/proc/$(get_mount_pid)"/task/*/children 2>/dev/null || true); do
    if [[ $child_pid != "${2-}" ]] && grep -sqx "$1" "/proc/$child_pid/comm"; then return; fi
  done
  return 1
}

# Writes the file $1 through the mount, and reads the example's file, which another client has written.
check_file_access() {
  cp "$work_directory/content" "$mount_point/$1"
  sync --file-system "$mount_point"
  cmp "$work_directory/content" "$mount_point/$1"
  [[ $(head -n 1 "$mount_point/results/sample-7.vcf") == "result 7" ]] ||
    exit_with_error "the mount shows wrong content for results/sample-7.vcf"
}

unmount_volume() {
  wait_until 60 umount "$mount_point"
  wait_until 60 has_exited "$(get_mount_pid)"
}

run_in_root() { chroot "$root" /shoal "$@"; }

create_root() {
  mkdir -p "$root"/{dev,proc,mnt,credentials} "$root$archive_prefix"
  tar --extract --no-same-owner --strip-components=1 --directory="$root$archive_prefix" \
    --file="$(echo "$BUILD_DIRECTORY"/package/shoalfs-client-*.tar.gz)"
  ln -s "$archive_prefix/bin/shoal" "$root/shoal"
  cp "$config_path" "$root"
  cp "$cluster_directory/credentials/client.pem" "$root/credentials"
  mount --bind "$root" "$root"
  mount --rbind /dev "$root/dev"
  mount --rbind /proc "$root/proc"
}

check_archive_content() {
  local prefix=$root$archive_prefix name
  [[ -z $(find "$prefix" -name '*rocksdb*') ]] || exit_with_error "the archive contains RocksDB"
  for name in SOURCES libc6 libssl3 libfuse3-3 common-licenses/LGPL-2.1; do
    [[ -s $prefix/share/doc/shoalfs/licenses/$name ]] || exit_with_error "the archive lacks licenses/$name"
  done
  expect_failure "install the package shoalfs" run_in_root server --config server.toml
  expect_failure "install the package shoalfs" run_in_root cluster up /cluster
}

check_mount_in_empty_root() {
  run_in_root mount --config /client.toml -o log_file=/mount.log /mnt
  wait_until 60 find_child_process fuse-watchdog
  kill -KILL "$child_pid"
  wait_until 60 find_child_process fuse-watchdog "$child_pid"
  check_file_access from-archive
  unmount_volume
}

# The name exists only in the root's /etc/hosts, and the user only in its /etc/passwd.
check_name_lookups() {
  local address
  address=$(grep -oP -m 1 '^servers = \["\K[^:]+' "$config_path")
  mkdir "$root/etc"
  echo "hosts: files" >"$root/etc/nsswitch.conf"
  echo "$address store1" >"$root/etc/hosts"
  echo "archive-owner:x:0:0::/:" >"$root/etc/passwd"
  sed -i "s/$address/store1/g" "$root/client.toml"
  [[ $(run_in_root find --config /client.toml --user archive-owner --name from-archive shoal:/) == *from-archive ]] ||
    exit_with_error "shoal find does not list from-archive"
}

check_missing_system_call() {
  expect_failure "denies, openat2, which a mount requires" \
    strace --follow-forks --output=/dev/null --trace=openat2 --inject=openat2:error=ENOSYS \
    timeout 60 "$root$archive_prefix/bin/shoal" mount --config "$config_path" --foreground "$mount_point"
}

add_overlays() {
  local path layers
  for path in /etc /usr /var/{cache,lib,log}; do
    layers=$work_directory/overlays$path
    mkdir -p "$layers"/{upper,work}
    mount -t overlay -o "lowerdir=$path,upperdir=$layers/upper,workdir=$layers/work" overlay "$path"
  done
}

# The barrier has a child process, which is started as the watchdog is.
check_archive_in_fstab() {
  ln -sf "$root$archive_prefix"/sbin/mount.* /sbin
  echo "$config_path $mount_point shoal _netdev,sync_barrier,log_file=$log_path 0 0" >/etc/fstab
  mount "$mount_point"
  check_file_access from-fstab
  wait_until 60 find_child_process fuse-sentinel 3<>"$mount_point/from-fstab"
  unmount_volume
  rm /sbin/mount.{,fuse.,fuseblk.}shoal
}

check_client_package() {
  local package_path
  package_path=$(echo "$BUILD_DIRECTORY"/package/shoalfs-client_*.deb)
  [[ $(dpkg-deb --field "$package_path" Depends) != *rocksdb* ]] || exit_with_error "shoalfs-client needs RocksDB"
  # The triggers belong to other packages, such as man-db. The host may have the package shoalfs.
  dpkg --no-triggers --force-conflicts --force-overwrite --install "$package_path"
  [[ -d /etc/shoal && -e /usr/lib/libshoal.so.0 ]] || exit_with_error "shoalfs-client lacks /etc/shoal or libshoal"
  mount -t shoal -o "log_file=$log_path" "$config_path" "$mount_point"
  cmp "$work_directory/content" "$mount_point/from-archive"
  check_file_access from-package
  unmount_volume
  dpkg --no-triggers --purge shoalfs-client
}

mount -t tmpfs tmpfs "$work_directory"
head --bytes=3000000 /dev/urandom >"$work_directory/content"
create_root
check_archive_content
check_mount_in_empty_root
check_name_lookups
check_missing_system_call
add_overlays
check_archive_in_fstab
check_client_package
