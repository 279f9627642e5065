#!/bin/bash
# Writes tests/compatibility/fixtures/VERSION.tar.xz, a stopped cluster that every later release must open.
# The archive holds cluster/, without credentials, and expected/, the tree that the volume contains.
# Run it for each release, and keep the fixtures of earlier releases. It needs /dev/fuse.
set -euo pipefail
# shellcheck source=scripts/lib/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/lib/common.sh"

readonly SHOAL=$BUILD_DIRECTORY/bin/shoal
readonly MAX_FIXTURE_SIZE=1000000

install_packages build run fixture
build_targets shoal
fixture_path=$REPOSITORY_ROOT/tests/compatibility/fixtures/$("$SHOAL" --version | cut -d ' ' -f 2).tar.xz
work_directory=$(mktemp -d)
cd "$work_directory"

clean_up() {
  if mountpoint -q mount; then fusermount3 -uz mount; fi
  if [[ -e cluster/cluster.toml ]]; then "$SHOAL" cluster down cluster; fi
  rm -rf --one-file-system "$work_directory"
}
trap clean_up EXIT

# Every line of a large file differs from those of its other chunks, yet the file compresses well.
write_expected_tree() {
  mkdir -p expected/{narrow/child,wide,empty}
  local index
  for index in {1..200}; do echo "wide file $index" >"expected/wide/file-$index"; done
  for index in {1..5}; do echo "narrow file $index" >"expected/narrow/file-$index"; done
  printf '%-4095s\n' {1..900} >expected/narrow/striped
  echo "end" | dd of=expected/narrow/sparse bs=1M seek=3 status=none
  echo "not UTF-8" >expected/narrow/$'\xff name'
  touch expected/narrow/child/empty
  chmod 0750 expected/narrow/child
  ln expected/narrow/file-1 expected/wide/hard-link
  ln -s ../narrow/striped expected/wide/symlink
  mkfifo expected/narrow/fifo
}

# The test expects these attributes in every fixture.
set_extended_attributes() {
  setfattr -n user.sample -v NA12878 mount/narrow/file-1
  setfattr -n user.project -v genomes mount/wide
}

write_expected_tree
"$SHOAL" cluster up cluster --servers 3 --widening-threshold 64 --memory 32MiB
mkdir mount
"$SHOAL" mount --config cluster/client.toml mount
cp -a expected/{narrow,wide,empty} mount/
set_extended_attributes
# Growth leaves the records of a migration in the fixture.
"$SHOAL" cluster grow cluster --servers 3
"$SHOAL" rebalance wait --config cluster/admin.toml
"$SHOAL" fsck --config cluster/admin.toml
"$SHOAL" cluster down cluster
"$SHOAL" cluster up cluster
# A crash after the last write leaves entries that only a replay of the log recovers.
echo "written before a crash" >expected/narrow/last
cp -a expected/narrow/last mount/narrow/
fusermount3 -u mount
mapfile -t pids < <(awk 1 cluster/*servers/*/pid)
kill_processes "${pids[@]}"

tar --create --format=posix --sort=name --sparse --owner=0 --group=0 --exclude={credentials,'LOG*'} \
  --no-wildcards-match-slash --exclude='cluster/*servers/*/'{log,pid} cluster expected | xz -9e >fixture.tar.xz
size=$(stat --format=%s fixture.tar.xz)
((size < MAX_FIXTURE_SIZE)) || exit_with_error "the fixture has $size bytes; the limit is $MAX_FIXTURE_SIZE"
cp fixture.tar.xz "$fixture_path"
echo "Wrote $fixture_path ($size bytes)"
