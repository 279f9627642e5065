#!/bin/bash
# Usage: measure.sh SYSTEM PARAMETER=VALUE... Prints one figure on each line: its name, a tab and its value.
# scripts/compare.sh calls it in new network and mount namespaces. SYSTEM.sh defines start_system and, for a file
# system, run_mount_daemon MOUNT_POINT, which stays in the foreground. It may replace the default functions below.
set -euo pipefail
# shellcheck source=scripts/lib/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/../lib/common.sh"
# shellcheck source=scripts/lib/experiment.sh
source "$REPOSITORY_ROOT/scripts/lib/experiment.sh"
# shellcheck source=scripts/compare/workloads.sh
source "$REPOSITORY_ROOT/scripts/compare/workloads.sh"
# shellcheck source=scripts/compare/programs.sh
source "$REPOSITORY_ROOT/scripts/compare/programs.sh"

# The other systems listen on this address, which exists only in the namespace.
readonly SERVER_ADDRESS=192.0.2.1
# shellcheck disable=SC2034 # The systems use them.
readonly SERVER_COUNT=12 REPLICA_COUNT=3

daemon_pids=()
mount_pids=()
mount_points=()
failure_count=0 # Runs with errors or wrong answers.

# Prints the pids of the daemons that start_daemon did not start itself.
list_child_daemons() { :; }

# Runs once the first mounts exist.
configure_root() { :; }

measure_system() {
  add_mounts "$MOUNT_COUNT"
  configure_root
  local group
  for group in ${parameters[groups]//,/ }; do
    add_mounts "$MOUNT_COUNT"
    "measure_$group"
  done
}

# Usage: start_daemon LOG_NAME COMMAND... The command must stay in the foreground.
start_daemon() {
  "${@:2}" &>"$1.log" &
  daemon_pids+=($!)
}

# Prints the total user and system time of the processes "$@".
get_cpu_seconds() {
  local pid
  for pid in "$@"; do cat "/proc/$pid/stat"; done |
    awk -v tick_rate="$(getconf CLK_TCK)" '{ ticks += $14 + $15 } END { print ticks / tick_rate }'
}

# Usage: has_output PATTERN COMMAND...
has_output() {
  [[ $("${@:2}" 2>&1) =~ $1 ]]
}

# Usage: is_mount_ready INDEX. Exits if the mount's daemon has ended.
is_mount_ready() {
  mountpoint --quiet "${mount_points[$1]}" && return
  has_exited "${mount_pids[$1]}" && exit_with_error "the daemon of mount $1 ended: $(tail -n 5 "${mount_points[$1]}.log")"
  return 1
}

# Adds mounts until there are $1.
add_mounts() {
  local index mount_point
  while ((${#mount_points[@]} < $1)); do
    mount_point=$PWD/mount-${#mount_points[@]}
    mkdir -p "$mount_point"
    run_mount_daemon "$mount_point" &>"$mount_point.log" &
    mount_pids+=($!)
    mount_points+=("$mount_point")
  done
  for index in "${!mount_points[@]}"; do wait_until 60 is_mount_ready "$index"; done
}

# Removes all mounts but the first $1 (default: 0). Gives the daemons time to end their sessions: a server would
# otherwise wait for their leases to expire.
remove_mounts() {
  local kept_count=${1:-0} mount_point pid deadline=$((SECONDS + 20))
  for mount_point in "${mount_points[@]:kept_count}"; do umount --lazy --no-canonicalize "$mount_point" || true; done
  for pid in "${mount_pids[@]:kept_count}"; do
    until has_exited "$pid" || ((SECONDS >= deadline)); do sleep 0.1; done
  done
  kill_processes "${mount_pids[@]:kept_count}"
  mount_pids=("${mount_pids[@]:0:kept_count}")
  mount_points=("${mount_points[@]:0:kept_count}")
}

stop_system() {
  local exit_code=$? child_pids
  set +e
  remove_mounts
  mapfile -t child_pids < <(list_child_daemons)
  kill_processes "${daemon_pids[@]}" "${child_pids[@]}"
  return "$exit_code"
}

# Has ext4 put the subdirectories of $1 in different block groups, as `shoal cluster up` does for its servers.
spread_subdirectories() {
  chattr +T "$1" 2>/dev/null || true
}

(($(ip -oneline address | wc -l) == 0)) || exit_with_error "run scripts/compare.sh instead: it creates the namespaces"
system=$1
for argument in "${@:2}"; do parameters[${argument%%=*}]=${argument#*=}; done
for group in ${parameters[groups]//,/ }; do
  [[ $group != system && $(type -t "measure_$group") == function ]] || exit_with_error "unknown group '$group'"
done
BENCH=$(realpath "$SHOAL")
# shellcheck source=/dev/null
source "$REPOSITORY_ROOT/scripts/compare/$system.sh"

# This namespace's private copies of the host's mounts would keep their daemons running after an unmount.
umount --all --types fuse.shoal,fuseblk.shoal --lazy --no-canonicalize
ip link set lo up
ip address add "$SERVER_ADDRESS/32" dev lo
create_work_directory
trap 'stop_system; remove_work_directory' EXIT
spread_subdirectories .
sync --file-system . # Completes the previous system's deletions.

print_figure system "$system"
print_step "Starting $system"
start_system >&2
measure_system
# Other systems may give wrong answers: the table marks them.
[[ $system != shoalfs ]] || ((failure_count == 0)) || exit_with_error "failure_count=$failure_count"
