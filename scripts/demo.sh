#!/bin/bash
# Builds ShoalFS and runs the main job on a local cluster while it grows and loses a leader. Then kills and
# restarts every process and verifies every acknowledged file. Exits with 0 only if all checks pass.
# The cluster lives under TMPDIR (default: /var/tmp), which should be on a real disk, and is always deleted.
set -euo pipefail
# shellcheck source=scripts/lib/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/lib/common.sh"

readonly SHOAL=$BUILD_DIRECTORY/bin/shoal
readonly INITIAL_SERVER_COUNT=12 ADDED_SERVER_COUNT=3
# These limits bound the disk space on a fast machine.
readonly MAX_PEAK_FILE_COUNT=100000 MAX_OFFERED_RATE=8000 MAX_LOAD_SECONDS=90
readonly REQUIRED_SPACE_GIB=5

declare -A load_pids=() # By the name of the load.
mount_pids=()
mount_points=()
mount_options=() # --mount for each mount point.

print_step() {
  printf '\n== [%2d s] %s\n' "$SECONDS" "$*"
}

get_node_pids() {
  local path
  for path in "$cluster_directory"/{servers,config-servers}/*/pid; do echo "$(<"$path")"; done
}

is_mounted_or_has_exited() {
  mountpoint --quiet "$1" || has_exited "$2"
}

start_mounts() {
  if [[ ! -r /dev/fuse || ! -w /dev/fuse ]]; then
    echo "/dev/fuse is missing or not accessible: running through the library only."
    return
  fi
  local mount_point
  for mount_point in "$work_directory"/mount-{a,b}; do
    mkdir -p "$mount_point"
    "$SHOAL" mount --config "$client_config" --foreground "$mount_point" &>"$mount_point.log" &
    mount_pids+=($!)
    mount_points+=("$mount_point")
    wait_until 60 is_mounted_or_has_exited "$mount_point" $!
    if ! mountpoint --quiet "$mount_point"; then
      grep -E 'Operation not permitted|Permission denied' "$mount_point.log" ||
        exit_with_error "shoal mount failed: $(<"$mount_point.log")"
      echo "This system does not permit FUSE mounts: running through the library only."
      kill_mounts
      return
    fi
    mount_options+=(--mount "$mount_point")
    echo "Mounted $mount_point"
  done
}

kill_mounts() {
  kill_processes "${mount_pids[@]}"
  local mount_point
  for mount_point in "${mount_points[@]}"; do fusermount3 -u -z -q "$mount_point" || true; done
  mount_pids=()
  mount_points=()
  mount_options=()
}

# Usage: start_load NAME BENCH_ARGUMENT... The result goes to NAME.json, the expected files to NAME.record.
start_load() {
  local name=$1 path=$work_directory/$1
  shift
  : >"$path.log"
  "$SHOAL" bench "$@" --json --record "$path.record" \
    2> >(tee "$path.log" | sed -u "s/^/$(printf '%-13s' "$name")/") >"$path.json" &
  load_pids[$name]=$!
}

is_load_timing() {
  grep -q operations/s "$work_directory/$1.log" && return
  has_exited "${load_pids[$1]}" && exit_with_error "the $1 load did not start"
  return 1
}

wait_for_loads() {
  local name
  for name in "${!load_pids[@]}"; do
    wait "${load_pids[$name]}" || exit_with_error "the $name load failed"
    unset "load_pids[$name]"
  done
}

has_mounts() {
  ((${#mount_options[@]} > 0))
}

measure_peak_rates() {
  local job=(publish --count "$MAX_PEAK_FILE_COUNT")
  start_load library-peak "${job[@]}" --config "$client_config" --clients 1000 --duration 5
  wait_for_loads
  if has_mounts; then start_load mounts-peak "${job[@]}" "${mount_options[@]}" --clients 8 --duration 3; fi
  wait_for_loads
}

# Usage: get_offered_rate PEAK_NAME DIVISOR. Prints a rate that suits this machine.
get_offered_rate() {
  jq "[1 + .operations_per_second / $2 | floor, $MAX_OFFERED_RATE] | min" "$work_directory/$1.json"
}

start_main_job() {
  local name job=(mixed --duration "$MAX_LOAD_SECONDS" --files 100 --large-file-size 4MiB)
  start_load library "${job[@]}" --config "$client_config" --clients 500 --rate "$(get_offered_rate library-peak 4)"
  if has_mounts; then
    start_load mounts "${job[@]}" "${mount_options[@]}" --clients 32 --rate "$(get_offered_rate mounts-peak 2)"
  fi
  for name in "${!load_pids[@]}"; do wait_until 120 is_load_timing "$name"; done
}

kill_leader() {
  local leader
  leader=$("$SHOAL" status --config "$admin_config" --json |
    jq --exit-status --raw-output '[.replica_sets[] | select(.leader != null and .leader != "")][0].leader')
  print_step "Killing $leader, the leader of a replica set, with SIGKILL"
  kill_processes "$(<"$cluster_directory/servers/$leader/pid")"
}

# Usage: verify_load NAME TARGET_OPTION...
verify_load() {
  local name=$1 path=$work_directory/$1
  shift
  "$SHOAL" bench verify --record "$path.record" "$@" --json >"$path.verified.json"
  jq --raw-output --arg name "$name" '"\($name): \(.verified_file_count) files verified"' "$path.verified.json"
}

# Usage: print_result_row NAME LABEL
print_result_row() {
  local values
  read -ra values < <(jq --raw-output '[.operations_per_second, .operations.publish.operations_per_second,
    .p99_ms, .p999_ms, .longest_stall_ms, .max_ms, .error_count, .wrong_answer_count] | @tsv' "$work_directory/$1.json")
  LC_NUMERIC=C printf '%-19s %8.0f %11.0f %8.1f %9.1f %9.1f %8.1f %7d %6d\n' "$2" "${values[@]}"
}

print_result() {
  printf '%-19s %8s %11s %8s %9s %9s %8s %7s %6s\n' \
    load ops/s publishes/s 'p99 ms' 'p99.9 ms' 'stall ms' 'max ms' errors wrong
  print_result_row library-peak 'peak, library'
  if has_mounts; then print_result_row mounts-peak 'peak, mounts'; fi
  print_result_row library 'main job, library'
  if has_mounts; then print_result_row mounts 'main job, mounts'; fi
  echo "peak:     publishes into one directory, closed loop. The kernel serializes each mount's changes to it."
  echo "main job: open loop, through the growth and the failure; latency counts from the intended start."
  echo "stall:    the longest that one operation blocked."
  echo "All servers and clients shared $(nproc) cores and one disk."
  echo "PASS: zero errors, zero wrong answers, clean fsck, and every acknowledged file survived the restart."
}

clean_up() {
  local exit_code=$?
  set +e
  trap '' INT TERM HUP PIPE
  kill_processes "${load_pids[@]}" "${mount_pids[@]}"
  kill_mounts
  if ((exit_code != 0)); then
    grep -shiE 'error|warn|critical|check failed' "$cluster_directory"/*/*/log "$work_directory"/mount-*.log |
      sort | tail -n 20 >&2
    echo "FAIL: exit_code=$exit_code" >&2
  fi
  if [[ -d $cluster_directory ]]; then "$SHOAL" cluster down "$cluster_directory" >/dev/null; fi
  rm -rf --one-file-system "$work_directory"
  exit "$exit_code"
}

(($# == 0)) || exit_with_error "usage: scripts/demo.sh (it takes no arguments)"
"$REPOSITORY_ROOT/scripts/build.sh"

work_directory=$(mktemp --directory "${TMPDIR:-/var/tmp}/shoal-demo.XXXXXX")
cluster_directory=$work_directory/cluster
client_config=$cluster_directory/client.toml
admin_config=$cluster_directory/admin.toml
trap clean_up EXIT
trap 'exit 130' INT TERM HUP
(($(df --output=avail --block-size=1G "$work_directory" | tail -n 1) >= REQUIRED_SPACE_GIB)) ||
  exit_with_error "less than $REQUIRED_SPACE_GIB GiB is free in ${TMPDIR:-/var/tmp}; set TMPDIR to another directory"
SECONDS=0

print_step "Starting $INITIAL_SERVER_COUNT storage servers and 3 configuration servers"
"$SHOAL" cluster up "$cluster_directory" --servers "$INITIAL_SERVER_COUNT"
start_mounts

print_step "Measuring the peak rate of durable 4 KiB publishes into one directory"
measure_peak_rates

print_step "Starting the main job: publish, read, poll, list, delete and stream"
start_main_job
sleep 4

print_step "Adding $ADDED_SERVER_COUNT servers under that load"
"$SHOAL" cluster grow "$cluster_directory" --servers "$ADDED_SERVER_COUNT"
sleep 1
kill_leader
timeout 600 "$SHOAL" rebalance wait --config "$admin_config"
sleep 3

print_step "Restarting the killed server"
"$SHOAL" cluster up "$cluster_directory"
sleep 3

print_step "Ending the main job and checking every file from another client"
kill -TERM "${load_pids[@]}" 2>/dev/null || true # A load may have reached MAX_LOAD_SECONDS.
wait_for_loads
"$SHOAL" status --config "$admin_config"
"$SHOAL" fsck --config "$admin_config"

mapfile -t node_pids < <(get_node_pids)
print_step "Killing all ${#node_pids[@]} servers and ${#mount_pids[@]} mounts with SIGKILL, and restarting them"
kill_processes "${node_pids[@]}"
kill_mounts
"$SHOAL" cluster up "$cluster_directory"
start_mounts

print_step "Verifying every acknowledged file"
verify_load library-peak --config "$client_config"
verify_load library --config "$client_config"
if [[ -e $work_directory/mounts.record ]]; then
  verify_load mounts-peak --config "$client_config"
  verify_load mounts "${mount_options[@]}"
fi
"$SHOAL" fsck --config "$admin_config"

print_step "Result"
print_result
