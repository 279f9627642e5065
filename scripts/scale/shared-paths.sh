# shellcheck shell=bash disable=SC2016,SC2154
# Server requests, and their balance over the sets, of tasks that stat a shared input and publish a file on mounts.
parameters=([servers]=12 [mounts]=16 [depth]=6 [projects]=200 [mount_rate]=3 [seconds]=10)

# Usage: start_tasks NAME FIRST_MOUNT_INDEX. The load uses every second mount, as one machine's would.
start_tasks() {
  local index mount_options=()
  for ((index = $2; index < parameters[mounts]; index += 2)); do mount_options+=(--mount "mount-$index"); done
  start_load "$1" tasks "${mount_options[@]}" --shared-directory projects --projects "${parameters[projects]}" \
    --depth "${parameters[depth]}" --rate "$(calculate "${parameters[mount_rate]} * ${#mount_options[@]} / 2")" \
    --check-fraction 0 --duration 3600
}

# Usage: count_tasks START_TIME END_TIME RESULT_FILE... Counts a second in proportion to its overlap with the period.
count_tasks() {
  jq --slurp --argjson start_time "$1" --argjson end_time "$2" '[.[] | .start_unix_seconds as $origin | .series[]
    | ($origin + .end_seconds) as $time | (([$time, $end_time] | min) - ([$time - 1, $start_time] | max)) as $overlap
    | select($overlap > 0) | .operations_per_second * $overlap] | add' "${@:3}"
}

# Applies the jq filter $1 to the requests between the two samples: an array of {set_id, operation, count}.
query_requests() {
  jq --slurp --raw-output 'def list_counts($sign): .servers[] | select(.set_id) | .set_id as $set_id
      | .request_counts | to_entries[] | {$set_id, operation: .key, count: ($sign * .value)};
    def sum: map(.count) | add;
    [(.[0] | list_counts(-1)), (.[1] | list_counts(1))] | '"$1" initial.json final.json
}

run_experiment() {
  ((parameters[mounts] >= 2)) || exit_with_error "mounts must be at least 2"
  local index start_time end_time task_count
  start_cluster "${parameters[servers]}"
  for ((index = 0; index < parameters[mounts]; ++index)); do start_mount "mount-$index"; done
  start_tasks even 0
  start_tasks odd 1
  wait_until_loads_are_timing
  sleep "${parameters[seconds]}" # The mounts learn the popular paths.

  query_counters . >initial.json
  start_time=$EPOCHREALTIME
  sleep "${parameters[seconds]}"
  query_counters . >final.json
  end_time=$EPOCHREALTIME
  sleep 1 # Completes the last second of the series.
  stop_loads

  task_count=$(count_tasks "$start_time" "$end_time" even.json odd.json)
  [[ $(calculate "$task_count > 0") == true ]] || exit_with_error "no task ran: raise mount_rate, mounts or seconds"
  report_figure tasks "$task_count"
  report_figure p99_ms "$(jq --slurp 'map(.p99_ms) | max' even.json odd.json)"
  report_figure requests_per_task "$(query_requests sum) / $task_count" '<= 8'
  query_requests 'group_by(.operation) | sort_by(-sum)[] | select(sum > 0) | "\(.[0].operation) \(sum)"' |
    while read -r operation count; do report_figure "  $operation" "$count / $task_count"; done
  report_figure busiest_set_over_median \
    "$(query_requests 'group_by(.set_id) | map(sum) | sort | last / ([.[(length - 1) / 2 | floor], 1] | max)')" '<= 2'
  run_fsck
}
