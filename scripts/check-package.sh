#!/bin/bash
# Builds the packages, extracts shoalfs into a temporary directory, and checks its units, documents, library,
# example and mount helper against a local cluster. Then it runs check-client-packages.sh.
# It installs no ShoalFS package on the host.
set -euo pipefail
# shellcheck source=scripts/lib/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/lib/common.sh"

install_packages run faults
"$REPOSITORY_ROOT/scripts/package.sh"
package_path=$(echo "$BUILD_DIRECTORY"/package/shoalfs_*.deb)
work_directory=$(mktemp -d)
prefix=$work_directory/root/usr
cluster_directory=$work_directory/cluster
mount_point=$work_directory/mount

clean_up() {
  if mountpoint -q "$mount_point"; then fusermount3 -uz "$mount_point"; fi
  if [[ -e $cluster_directory/cluster.toml ]]; then "$prefix/bin/shoal" cluster down "$cluster_directory"; fi
  rm -rf --one-file-system "$work_directory"
}
trap clean_up EXIT

check_exported_symbols() {
  diff <(grep -oE '\bshoal_[a-z_]+\(' "$prefix/include/shoal/shoal.h" | tr -d '(' | sort) \
    <(nm --dynamic --defined-only --without-symbol-versions "$prefix/lib/libshoal.so.0" |
      awk '$2 != "A" { print $3 }' | sort) ||
    exit_with_error "libshoal.so.0 does not export exactly the functions of shoal.h"
}

# systemd-analyze exits with 0 after a warning, such as one about an unknown key.
check_units() {
  local unit_directory=$prefix/lib/systemd/system warnings
  sed -i "s|^ExecStart=|&$prefix/bin/|" "$unit_directory"/*.service
  warnings=$(systemd-analyze verify "$unit_directory"/*.service 2>&1 | grep shoal || true)
  [[ -z $warnings ]] || exit_with_error "systemd-analyze verify: $warnings"
}

check_documents() {
  local path
  for path in man/man1/shoal.1.gz man/man8/mount.shoal.8.gz doc/shoalfs/{changelog.gz,copyright}; do
    [[ -s $prefix/share/$path ]] || exit_with_error "the package lacks /usr/share/$path"
  done
  zgrep -qxF "## $(dpkg-deb --field "$package_path" Version)" "$prefix/share/doc/shoalfs/NEWS.gz" ||
    exit_with_error "CHANGELOG.md has no section for the package's version"
}

check_backup_program() {
  [[ $("$prefix/bin/shoal-backup-project" 2>&1) == usage:* ]] || exit_with_error "the package lacks /usr/bin/shoal-backup-project"
}

check_example() {
  local flags
  read -ra flags < <(PKG_CONFIG_PATH=$prefix/lib/pkgconfig pkg-config --cflags --libs shoal)
  clang-19 -std=c99 -pedantic -Wall -Werror -fsyntax-only -include "$prefix/include/shoal/shoal.h" -x c - <<<""
  clang-19 "$prefix/share/shoal/examples/publish.c" "${flags[@]}" -pthread -o "$work_directory/publish"
  LD_LIBRARY_PATH=$prefix/lib "$work_directory/publish" "$cluster_directory/client.toml" results 100
}

check_mount_helper() {
  if [[ ! -w /dev/fuse ]]; then
    echo "Skipping the mount helper: /dev/fuse is not available"
    return
  fi
  mkdir "$mount_point"
  "$prefix/sbin/mount.shoal" "$cluster_directory/client.toml" "$mount_point" -o rw,_netdev
  [[ $(head -n 1 "$mount_point/results/sample-7.vcf") == "result 7" ]] ||
    exit_with_error "the mount shows wrong content for results/sample-7.vcf"
}

check_client_packages() {
  if [[ ! -w /dev/fuse ]] || ! unshare --mount true; then
    echo "Skipping the client packages: they require /dev/fuse and a mount namespace"
    return
  fi
  mkdir "$work_directory/client"
  unshare --mount "$REPOSITORY_ROOT/scripts/check-client-packages.sh" "$cluster_directory" "$work_directory/client"
}

dpkg-deb --extract "$package_path" "$work_directory/root"
check_exported_symbols
check_units
check_documents
check_backup_program
"$prefix/bin/shoal" cluster up "$cluster_directory" --servers 3
check_example
check_mount_helper
check_client_packages
echo "Checked the packages in $BUILD_DIRECTORY/package"
