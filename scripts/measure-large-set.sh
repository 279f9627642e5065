#!/bin/bash
# Measures one replica set with millions of files. Prints the clients' latencies, and each member's CPU time and
# disk traffic. Runs as root: each member gets an ext4 file system in a sparse file.
# Usage: scripts/measure-large-set.sh DIRECTORY [PHASE...]. DIRECTORY keeps the set from `start` until `stop`.
# MEMBER_EXECUTABLES names one build for each member, which compares three builds under the same load.
set -euo pipefail

REPOSITORY_ROOT=$(realpath "$(dirname "$0")/..")
SHOAL=${SHOAL:-$REPOSITORY_ROOT/build/bin/shoal}
LIBRARY_DIRECTORY=${LIBRARY_DIRECTORY:-$REPOSITORY_ROOT/build/lib}
read -ra member_executables <<<"${MEMBER_EXECUTABLES:-$SHOAL $SHOAL $SHOAL}"
FILE_COUNT=${FILE_COUNT:-10000000}
FILL_RATE=${FILL_RATE:-12000} # Files a second.
STEADY_SECONDS=${STEADY_SECONDS:-420}
REMOVED_FILE_COUNT=${REMOVED_FILE_COUNT:-400000}
PUBLISH_RATE=${PUBLISH_RATE:-500} # Of the client that runs beside find, fsck, scrub and remove.
MEMORY=${MEMORY:-512MiB}
DISK_SIZE=${DISK_SIZE:-16GiB}
readonly FILES_PER_TASK=10 TASKS_PER_DIRECTORY=1000 TOP_DIRECTORY_COUNT=64 # As in task_tree.c.
admin=(--config cluster/admin.toml)
client=(--config cluster/client.toml)

get_pid() { cat "cluster/servers/server-$1/pid"; }
get_leader() { "$SHOAL" status "${admin[@]}" --json | jq -r '.replica_sets[0].leader | ltrimstr("server-")'; }
wait_until_healthy() { until "$SHOAL" status "${admin[@]}" --json | jq -e '.replica_sets[0].health == "healthy"' >/dev/null; do sleep 0.2; done; }

stop_member() {
  local pid
  pid=$(get_pid "$1")
  kill "$pid"
  while [[ -e /proc/$pid/exe ]]; do sleep 0.05; done
}

start_member() {
  "${member_executables[$1 - 1]}" cluster up cluster >/dev/null
  wait_until_healthy
}

# Prints for each member: CPU ticks, the event loop's nanoseconds, bytes read, bytes written.
read_counters() {
  local member pid
  for member in 1 2 3; do
    pid=$(get_pid "$member")
    echo "$(awk '{ print $14 + $15 }' "/proc/$pid/stat") $(cut -d' ' -f1 "/proc/$pid/schedstat")" \
      "$(awk '/^(read|write)_bytes/ { printf "%s ", $2 }' "/proc/$pid/io")"
  done
}

# Usage: measure_command OPERATION_COUNT COMMAND... Prints each member's costs for one operation.
measure_command() {
  local start_counters member status=0 start_time=${EPOCHREALTIME/./}
  start_counters=$(read_counters)
  "${@:2}" || status=$?
  echo "elapsed_ms=$(((${EPOCHREALTIME/./} - start_time) / 1000)) status=$status leader=$(get_leader) load_average=$(cut -d' ' -f1 /proc/loadavg)"
  read_counters | paste <(echo "$start_counters") - | awk -v count="$1" -v tick_us=$((10 ** 6 / $(getconf CLK_TCK))) '{
    loop_us = ($6 - $2) / 1e3
    printf "  server-%d loop_us=%.0f other_threads_us=%.0f read_kib=%.1f written_kib=%.1f\n", NR, loop_us / count,
      (($5 - $1) * tick_us - loop_us) / count, ($7 - $3) / 1024 / count, ($8 - $4) / 1024 / count }'
  for member in 1 2 3; do
    echo "  server-$member index_mib=$(du -smc "cluster/servers/server-$member"/data/index-* | tail -n 1 | cut -f1)" \
      "available_mib=$(df -m --output=avail "cluster/servers/server-$member/data" | tail -n 1 | xargs)" \
      "peak_rss_mib=$(awk '/VmHWM/ { print int($2 / 1024) }' "/proc/$(get_pid "$member")/status")"
  done
  return "$status"
}

# Usage: run_load MODE THREAD_COUNT ITERATION_COUNT ITERATIONS_PER_SECOND
run_load() { ./task_tree cluster/client.toml "$1" "$(<first-task)" "$(<end-task)" "${@:2}"; }

# Usage: add_files FILE_COUNT THREAD_COUNT FILES_PER_SECOND
add_files() {
  run_load fill "$2" $(($1 / FILES_PER_TASK)) $(($3 / FILES_PER_TASK)) | tee fill.log
  sed -nE 's/^done: end_task=([0-9]+).*/\1/p' fill.log >end-task
}

# Runs the command "$@" while another client publishes files.
run_beside_load() {
  if ((PUBLISH_RATE == 0)); then
    "$@"
    return
  fi
  local status=0
  ./task_tree cluster/client.toml publish "$(<first-task)" "$(<end-task)" 200 $((10 ** 9)) "$PUBLISH_RATE" &
  local pid=$!
  "$@" || status=$?
  kill "$pid"
  wait "$pid" && return "$status"
}

evict_page_cache() {
  # A compaction may remove a listed file.
  find cluster/servers/*/data -type f -exec dd if={} iflag=nocache count=0 status=none \; 2>/dev/null || true
}

start_cluster() {
  cc -O2 -pthread "$REPOSITORY_ROOT/scripts/large-set/task_tree.c" -I "$REPOSITORY_ROOT/include" \
    -L "$LIBRARY_DIRECTORY" -Wl,-rpath,"$LIBRARY_DIRECTORY" -lshoal -o task_tree
  echo 0 | tee first-task >end-task
  "$SHOAL" cluster up cluster --servers 3 --memory "$MEMORY" --capacity "$DISK_SIZE" >/dev/null
  local member directory
  for member in 1 2 3; do
    directory=cluster/servers/server-$member/data
    stop_member "$member"
    truncate --size "$DISK_SIZE" "disk-$member"
    mkfs.ext4 -q -m 0 -T largefile "disk-$member"
    mount -o loop,discard "disk-$member" "$directory"
    losetup --direct-io=on "$(findmnt --noheadings --output SOURCE "$directory")"
    start_member "$member"
  done
}

stop_cluster() {
  "$SHOAL" cluster down cluster >/dev/null
  umount cluster/servers/*/data
  rm -r cluster disk-[123]
}

# Only the leader reads.
measure_reads() {
  local member mode
  for member in 1 2 3; do stop_member "$member" && start_member "$member"; done
  evict_page_cache
  for mode in stat stat read miss; do
    echo "-- $mode"
    measure_command 20000 run_load "$mode" 32 20000 2000
  done
}

remove_files() {
  local first_task index paths=()
  first_task=$(<first-task)
  local end_index=$(((first_task + REMOVED_FILE_COUNT / 8) / TASKS_PER_DIRECTORY))
  for ((index = first_task / TASKS_PER_DIRECTORY; index < end_index; ++index)); do
    paths+=("shoal:/p$((index % TOP_DIRECTORY_COUNT))/r$index")
  done
  echo $((end_index * TASKS_PER_DIRECTORY)) >first-task
  measure_command "$REMOVED_FILE_COUNT" run_beside_load "$SHOAL" rm -r --quiet "${client[@]}" "${paths[@]}"
}

# Prints how many files of 64 KiB fit.
fill_volume() {
  "$SHOAL" cp --quiet "${client[@]}" source-files "shoal:/$1" 2>&1 | tail -n 1 || true
  "$SHOAL" du --quiet "${client[@]}" "shoal:/$1"
}

# Leaves each disk the space that its server reserves and 256 MiB. Then fills the volume, removes files, and fills it again.
measure_full_disk() {
  local member directory index_bytes available_bytes
  for member in 1 2 3; do
    directory=cluster/servers/server-$member/data
    index_bytes=$(du -sbc "$directory"/index-* | tail -n 1 | cut -f1)
    available_bytes=$(df -B1 --output=avail "$directory" | tail -n 1)
    fallocate --length $((available_bytes - index_bytes - (1024 + 256) * 2 ** 20)) "$directory/lost+found/filler"
  done
  mkdir source-files
  head -c 768M /dev/urandom | split --bytes 64K --suffix-length 4 - source-files/
  measure_command 1 fill_volume first-fill
  PUBLISH_RATE=0 remove_files
  measure_command 1 sleep 60
  measure_command 1 fill_volume second-fill
  rm -r source-files cluster/servers/*/data/lost+found/filler
}

mkdir -p "$1"
cd "$1"
phases=("${@:2}")
((${#phases[@]} > 0)) || phases=(start fill steady reads publish find fsck remove full-disk stop)
for phase in "${phases[@]}"; do
  echo "== $phase $(date +%T)"
  file_count=$((($(cat end-task 2>/dev/null || echo 0) - $(cat first-task 2>/dev/null || echo 0)) * FILES_PER_TASK))
  case $phase in
    start) start_cluster ;;
    fill) measure_command "$FILE_COUNT" add_files "$FILE_COUNT" 1000 "$FILL_RATE" ;;
    steady) measure_command $((1500 * STEADY_SECONDS)) add_files $((1500 * STEADY_SECONDS)) 200 1500 ;;
    reads) measure_reads ;;
    publish) measure_command $((20 * PUBLISH_RATE)) run_beside_load sleep 20 ;;
    find) measure_command "$file_count" run_beside_load "$SHOAL" find --quiet "${client[@]}" shoal:/ --histogram --json ;;
    fsck) measure_command "$file_count" run_beside_load "$SHOAL" fsck "${admin[@]}" ;;
    scrub) measure_command "$file_count" run_beside_load "$SHOAL" fsck --scrub "${admin[@]}" ;;
    remove) remove_files ;;
    full-disk) measure_full_disk ;;
    stop) stop_cluster ;;
    *) echo "error: unknown phase $phase" >&2 && exit 2 ;;
  esac
done
