# shellcheck shell=bash disable=SC2154
# ShoalFS with default settings, and the groups of workloads that only it has. SHOAL runs the servers, the mounts
# and the loads through libshoal and internal sessions.

# shellcheck source=scripts/compare/deep-paths.sh
source "$REPOSITORY_ROOT/scripts/compare/deep-paths.sh"
# shellcheck source=scripts/compare/costs.sh
source "$REPOSITORY_ROOT/scripts/compare/costs.sh"

readonly SESSION_COUNT=1000 ADDED_SERVER_COUNT=3
readonly FIRST_METRICS_PORT=9100 # Of mount-0, in the network namespace.
# Fixed offered loads in operations a second, so that versions can be compared.
readonly STREAM_NEIGHBOR_RATE=2000 MAIN_JOB_SESSION_RATE=4000 MAIN_JOB_MOUNT_RATE=400
# Enough sessions that an arrival seldom waits for one, and enough files that their directory is already wide.
readonly OPEN_LOOP_PUBLISH=(publish --clients 2048) WIDE_FILE_COUNT=3000
readonly MAIN_JOB=(mixed --duration 600 --files 100 --large-file-size 4MiB)

start_system() {
  start_cluster "$SERVER_COUNT"
}

run_mount_daemon() {
  local options=()
  [[ ${parameters[write_behind]} == 0 ]] || options+=(-o write_behind)
  [[ ! -v has_mount_metrics ]] || options+=(--allow-other --metrics-address "127.0.0.1:$((FIRST_METRICS_PORT + ${1##*-}))")
  exec "$SHOAL" mount --config cluster/client.toml --foreground "${options[@]}" "$1"
}

# Usage: list_kernel_request_counts MOUNT_POINT
list_kernel_request_counts() {
  curl --silent --show-error --noproxy '*' "http://127.0.0.1:$((FIRST_METRICS_PORT + ${1##*-}))/metrics" |
    sed -nE 's/^shoal_mount_request_duration_seconds_count\{.*operation="([^"]*)".*\}/kernel \1/p'
}

list_server_request_counts() {
  query_counters '.request_counts | to_entries[] | "server \(.key) \(.value)"'
}

list_request_counts() {
  list_kernel_request_counts "${mount_points[-1]}"
  list_server_request_counts
}

run_on_sessions() {
  run_bench "$SHOAL" "$@" --config cluster/client.toml "${session_options[@]}" --duration "${parameters[seconds]}"
}

measure_patterns() {
  local pattern
  for pattern in suffix hidden random; do
    report_rate "$pattern publish" publish --temporary-names "$pattern"
    run_on_sessions publish --clients "$SESSION_COUNT" --temporary-names "$pattern"
    print_result "sessions $pattern publish/s" "$STEADY_RATE"
  done
}

measure_library() {
  if ((${#session_options[@]} > 0)); then
    run_bench "$SHOAL" publish --config cluster/client.toml --depth 5 --duration "${parameters[seconds]}"
    print_result 'libshoal publish/s' "$STEADY_RATE"
    print_result 'libshoal publish CPU us' .machine_cpu_us_per_operation
  fi
  run_on_sessions create --clients "$SESSION_COUNT"
  print_result 'sessions create/s' "$STEADY_RATE"
  run_on_sessions publish --clients "$SESSION_COUNT"
  print_result 'sessions publish/s' "$STEADY_RATE"
  print_result 'sessions publish CPU us' .machine_cpu_us_per_operation
  local half_peak_rate
  half_peak_rate=$(jq "($STEADY_RATE) / 2" result.json)
  run_on_sessions "${OPEN_LOOP_PUBLISH[@]}" --rate "$half_peak_rate" --files "$WIDE_FILE_COUNT"
  print_result 'sessions half-peak p99 ms' .p99_ms
  run_on_sessions "${OPEN_LOOP_PUBLISH[@]}" --rate "$half_peak_rate"
  print_result 'same, new directory p99 ms' .p99_ms

  run_on_sessions "${OPEN_LOOP_PUBLISH[@]}" --rate "$STREAM_NEIGHBOR_RATE" --files "$WIDE_FILE_COUNT"
  print_result 'p99 without stream ms' .p99_ms
  SHOAL=$BENCH start_load stream stream-write --mount "${mount_points[0]}" --clients 1 --duration 600
  wait_until_loads_are_timing
  run_on_sessions "${OPEN_LOOP_PUBLISH[@]}" --rate "$STREAM_NEIGHBOR_RATE" --files "$WIDE_FILE_COUNT"
  stop_loads
  print_result 'p99 beside stream ms' .p99_ms
  print_result 'that stream MiB/s' '.bytes_per_second / 1048576' stream.json
}

replace_cluster() {
  remove_mounts
  remove_cluster
  sync --file-system .
  start_system
  add_mounts "$MOUNT_COUNT"
}

# Usage: run_growth COMMAND... Adds servers under the running loads, and runs the command during the rebalance.
# Sets growth_start_time and growth_end_time.
run_growth() {
  wait_until_loads_are_timing
  sleep $((parameters[seconds] + 1))
  growth_start_time=$EPOCHREALTIME
  grow_cluster "$ADDED_SERVER_COUNT"
  "$@"
  wait_for_rebalance
  growth_end_time=$EPOCHREALTIME
  sleep 2
  stop_loads
  run_fsck
}

# Usage: print_growth_ratio NAME RESULT_FILE. Divides the mean rate of the seconds that overlap the growth by that of
# the earlier ones, without the first.
print_growth_ratio() {
  print_result "$1" "def mean: map(.operations_per_second) | add / length;
    ($growth_start_time - .start_unix_seconds) as \$first | ($growth_end_time - .start_unix_seconds + 1) as \$last
    | (.series | map(select(.end_seconds | . > \$first and . < \$last)) | mean)
      / (.series[1:] | map(select(.end_seconds <= \$first)) | mean)" "$2"
}

# The main job on a new cluster: as in the demo, and then in a closed loop, where growth must take from its rate.
measure_growth() {
  local name
  replace_cluster
  start_load sessions "${MAIN_JOB[@]}" --clients 500 --rate "$MAIN_JOB_SESSION_RATE"
  SHOAL=$BENCH start_load mounts "${MAIN_JOB[@]}" "${mount_points[@]/#/--mount=}" --clients 32 \
    --rate "$MAIN_JOB_MOUNT_RATE"
  run_growth kill_first_leader
  for name in sessions mounts; do
    print_growth_ratio "job $name growth/steady" "$name.json"
    print_result "job $name p99 ms" .p99_ms "$name.json"
    print_result "job $name p99.9 ms" .p999_ms "$name.json"
    print_result "job $name max ms" .max_ms "$name.json"
    print_result "job $name stall ms" .longest_stall_ms "$name.json"
  done

  replace_cluster
  start_load peak "${MAIN_JOB[@]}" --clients 500
  run_growth true
  print_result 'peak job operations/s' "$STEADY_RATE" peak.json
  print_growth_ratio 'peak job growth/steady' peak.json
  print_result 'peak job growth s' "$growth_end_time - $growth_start_time" peak.json
}
