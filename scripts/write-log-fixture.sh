#!/bin/bash
# Writes tests/compatibility/logs/VERSION.tar.xz, whose logs every later release must replay to the same state.
# The archive holds one data directory of each replica set, with its whole log and its flushed state.
# Run it for each release, and keep the fixtures of earlier releases. It needs /dev/fuse.
# Usage: write-log-fixture.sh [SHOAL_EXECUTABLE [VERSION]]
set -euo pipefail
# shellcheck source=scripts/lib/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/lib/common.sh"

readonly MAX_FIXTURE_SIZE=1000000

if (($# == 0)); then
  install_packages build run fixture
  build_targets shoal
fi
build_targets compatibility_test
shoal=$(realpath "${1:-$BUILD_DIRECTORY/bin/shoal}")
fixture_path=$REPOSITORY_ROOT/tests/compatibility/logs/${2:-$("$shoal" --version | cut -d ' ' -f 2)}.tar.xz
unverified_path=$fixture_path.unverified
work_directory=$(mktemp -d)
cd "$work_directory"

clean_up() {
  local mount_point
  rm -f "$unverified_path"
  for mount_point in mount-{1,2}; do
    if mountpoint -q "$mount_point"; then fusermount3 -uz "$mount_point"; fi
  done
  if [[ -e cluster/cluster.toml ]]; then "$shoal" cluster down cluster; fi
  rm -rf --one-file-system "$work_directory"
}
trap clean_up EXIT

mount_volume() {
  "$shoal" mount --config cluster/client.toml -o write_behind mount-1
  "$shoal" mount --config cluster/client.toml mount-2
}

unmount_volume() {
  local mount_point
  for mount_point in mount-{1,2}; do fusermount3 -u "$mount_point"; done
}

kill_servers() {
  local number
  for number in "$@"; do kill_processes "$(<"cluster/servers/server-$number/pid")"; done
}

# Usage: retain_whole_log PAUSED_NUMBER OTHER_NUMBER OTHER_NUMBER
# A set trims the entries that a paused member has acknowledged, but a new leader knows of none.
retain_whole_log() {
  kill -STOP "$(<"cluster/servers/server-$1/pid")"
  kill_servers "${@:2}"
  "$shoal" cluster up cluster
}

revive_second_set() {
  kill_servers 5 6
  rm -r cluster/servers/server-{5,6}/data
  # It returns once the volume serves, or at its timeout.
  "$shoal" cluster up cluster &
  until "$shoal" revive-set --config cluster/admin.toml 2 --accept-data-loss; do
    kill -0 $!
    sleep 1
  done
  wait $!
  "$shoal" fsck --config cluster/admin.toml --repair
}

run_workload() { python3 "$REPOSITORY_ROOT/tests/compatibility/log_workload.py" mount-{1,2}/"$1"; }

"$shoal" cluster up cluster --servers 3 --widening-threshold 16 --replacement-delay 1h
retain_whole_log 3 1 2
mkdir mount-{1,2}
mount_volume
run_workload before-move
"$shoal" cluster grow cluster --servers 3
"$shoal" rebalance wait --config cluster/admin.toml
unmount_volume
revive_second_set
retain_whole_log 6 4 5
mount_volume
run_workload after-revival
echo appended | tee --append mount-1/before-move/{small,striped,wide/*} >/dev/null
rm -r mount-2/before-move/narrow
kill_servers 1 2 4 5
"$shoal" cluster up cluster
run_workload after-crash
unmount_volume
kill_servers 3 6
# A planned stop flushes the state.
"$shoal" cluster down cluster

mkdir sets
mv cluster/servers/server-1/data sets/1
mv cluster/servers/server-4/data sets/2
tar --create --format=posix --sort=name --sparse --owner=0 --group=0 --exclude='LOG*' sets | xz -9 >fixture.tar.xz
size=$(stat --format=%s fixture.tar.xz)
((size < MAX_FIXTURE_SIZE)) || exit_with_error "the fixture has $size bytes; the limit is $MAX_FIXTURE_SIZE"
# The test replays every file of that directory. It fails if a server has trimmed its log.
cp fixture.tar.xz "$unverified_path"
"$BUILD_DIRECTORY/bin/compatibility_test" --gtest_filter='*LogReplayTest*' ||
  exit_with_error "LogReplayTest failed, so $fixture_path is unchanged"
mv "$unverified_path" "$fixture_path"
echo "Wrote $fixture_path ($size bytes)"
