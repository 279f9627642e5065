#!/bin/bash
# Measures what history costs the main job and rm -rf, through mounts of a new local cluster for each case.
# Usage: scripts/measure-snapshots.sh DIRECTORY [CASE...]   Cases: job job-undo rm rm-snapshot. Needs root and jq.
set -euo pipefail

SHOAL=${SHOAL:-$(dirname "$0")/../build/bin/shoal}
JOB_SECONDS=${JOB_SECONDS:-20}
FILE_COUNT=${FILE_COUNT:-20000}
MOUNT_COUNT=4
directory=$1/measure-snapshots
shift
mkdir "$directory"
export SHOAL_ADMIN_CONFIG=$directory/cluster/admin.toml

stop_cluster() {
  for mount_point in "$directory"/mount*; do [[ ! -d $mount_point ]] || { umount "$mount_point" && rmdir "$mount_point"; }; done
  [[ ! -d $directory/cluster ]] || "$SHOAL" cluster down "$directory/cluster" >/dev/null
  rm -rf "$directory/cluster"
}
trap 'stop_cluster; rmdir "$directory"' EXIT

# The arguments are options of the project.
start_cluster() {
  "$SHOAL" cluster up "$directory/cluster" --servers 6 >/dev/null
  "$SHOAL" project create /project "$@" >/dev/null
  for ((index = 0; index < MOUNT_COUNT; index++)); do
    mkdir "$directory/mount$index"
    "$SHOAL" mount --config "$directory/cluster/client.toml" -o write_behind --project /project "$directory/mount$index"
  done
}

measure_job() {
  start_cluster "$@"
  local mount_points=("$directory"/mount*)
  "$SHOAL" bench mixed --large-file-size 4MiB "${mount_points[@]/#/--mount=}" --duration "$JOB_SECONDS" --json |
    jq -c '{operations_per_second, machine_cpu_us_per_operation, p99_ms, error_count, wrong_answer_count}'
}

# Both cases wait, so that the files are equally old. `shoal rm` is limited by the servers, and rm by round trips.
measure_removal() {
  start_cluster
  local tree=$directory/mount0/tree start_ns middle_ns
  for ((index = 0; index < FILE_COUNT / 100; index++)); do mkdir -p "$tree/$index" && echo "$tree/$index"; done |
    xargs -P 32 -I{} sh -c 'head -c 409600 /dev/urandom | split -b 4096 - {}/file'
  for ((index = 0; index < 5; index++)); do "$SHOAL" cp -q "$tree" "$directory/mount0/parallel$index" >/dev/null; done
  if [[ $1 == snapshot ]]; then "$SHOAL" snapshot create /project before >/dev/null; else sleep 5; fi
  start_ns=$(date +%s%N)
  rm -rf "$tree"
  middle_ns=$(date +%s%N)
  "$SHOAL" rm -q -r "$directory"/mount0/parallel* >/dev/null
  echo "rm: $((FILE_COUNT * 10 ** 9 / (middle_ns - start_ns))) files/s," \
    "shoal rm: $((5 * FILE_COUNT * 10 ** 9 / ($(date +%s%N) - middle_ns))) files/s"
}

(($# > 0)) || set -- job job-undo rm rm-snapshot
for case_name; do
  echo -n "$case_name: "
  case $case_name in
    job) measure_job ;;
    job-undo) measure_job --max-bytes 100TiB --max-files 1000000000 --undo-window 1h ;;
    rm) measure_removal none ;;
    rm-snapshot) measure_removal snapshot ;;
    *) echo "unknown case" >&2; exit 2 ;;
  esac
  stop_cluster
done
