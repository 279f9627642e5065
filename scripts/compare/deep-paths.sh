# shellcheck shell=bash disable=SC2154
# The ShoalFS groups "job", "deep" and "trees" (docs/performance.md). Each starts with an empty cluster.

readonly JOB_MOUNT_COUNT=8 JOB_OPTIONS=(--clients 128 --depth 5)
readonly TREE_FILES_PER_DIRECTORY=1000

# The main job through mounts in a closed loop. After a quarter of the run, servers are added and a leader is killed.
measure_job() {
  replace_cluster
  add_mounts "$JOB_MOUNT_COUNT"
  SHOAL=$BENCH start_load job mixed --large-file-size 4MiB "${JOB_OPTIONS[@]}" "${mount_points[@]/#/--mount=}" \
    --duration "${parameters[seconds]}"
  wait_until_loads_are_timing
  sleep $((parameters[seconds] / 4))
  grow_cluster "$ADDED_SERVER_COUNT"
  kill_first_leader
  wait_for_rebalance
  local growth_end_time=$EPOCHREALTIME
  wait_for_loads
  print_result 'job publish/s' .operations.publish.operations_per_second job.json
  print_result 'job operations/s' .operations_per_second job.json
  print_result 'job CPU us' .machine_cpu_us_per_operation job.json
  print_result 'job stall ms' .longest_stall_ms job.json
  print_result 'job growth end s' "$growth_end_time - .start_unix_seconds" job.json
  run_fsck
}

measure_deep() {
  local workload initial_cpu_seconds cpu_seconds short_seconds=$(((parameters[seconds] + 1) / 2))
  replace_cluster
  for workload in publish pipeline; do
    initial_cpu_seconds=$(get_cpu_seconds "${mount_pids[@]}")
    run_before_remount "$workload" --clients 1 --depth 5 --duration "$short_seconds"
    cpu_seconds="($(get_cpu_seconds "${mount_pids[@]}") - $initial_cpu_seconds)"
    print_result "deep 1-thread $workload/s" .operations_per_second
    print_result "$workload mount CPU us" "$cpu_seconds * 1e6 / .operation_count"
    print_result "$workload mount cores" "$cpu_seconds / .duration_seconds"
  done
  remount_and_verify

  add_mounts "$JOB_MOUNT_COUNT"
  for workload in pipeline publish; do
    report_rate "deep $workload" "$workload" "${JOB_OPTIONS[@]}"
    print_result "deep $workload CPU us" .machine_cpu_us_per_operation
  done
  run_bench "$SHOAL" publish --config cluster/client.toml "${session_options[@]}" --duration "$short_seconds"
  print_result '256 sessions publish/s' "$STEADY_RATE"
  ((${#session_options[@]} > 0)) || return 0
  run_bench "$SHOAL" publish --config cluster/client.toml --depth 5 --duration "$short_seconds"
  print_result 'deep libshoal publish/s' "$STEADY_RATE"
}

# Usage: time_tree_command COMMAND ARGUMENT... Fails unless the command visited every file of the tree.
time_tree_command() {
  print_step "Running shoal $1"
  "$SHOAL" "$@" --config cluster/client.toml --quiet --json >result.json
  [[ $(jq '(.paths[0] // .).file_count' result.json) == $((parameters[tree_directories] * TREE_FILES_PER_DIRECTORY)) ]] ||
    exit_with_error "shoal $1 returned an unexpected file_count: $(<result.json)"
  print_result "shoal $1 s" .elapsed_seconds
}

measure_trees() {
  local index start_time entry_count directory_count=${parameters[tree_directories]}
  replace_cluster
  print_step "Creating the tree"
  for ((index = 0; index < directory_count; ++index)); do
    mkdir -p "tree/$index"
    head --bytes $((TREE_FILES_PER_DIRECTORY * 4096)) /dev/urandom | split --bytes 4096 - "tree/$index/"
  done
  sync --file-system .
  time_tree_command cp tree shoal:/tree
  time_tree_command du shoal:/tree
  start_time=$EPOCHREALTIME
  entry_count=$(du --all "${mount_points[0]}/tree" | wc --lines)
  print_result 'mount du s' "$EPOCHREALTIME - $start_time"
  ((entry_count == directory_count * (TREE_FILES_PER_DIRECTORY + 1) + 1)) ||
    exit_with_error "du returned an unexpected entry_count=$entry_count"
  time_tree_command rm -r shoal:/tree
}
