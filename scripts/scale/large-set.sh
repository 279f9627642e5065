# shellcheck shell=bash disable=SC2154
# Memory and restart time of one replica set with many files.
parameters=([files]=20000000 [file_size]=64 [memory_mib]=512)

report_peak_memory() {
  local name peaks=()
  for name in server-{1,2,3}; do peaks+=("$(get_memory_mib VmHWM "$(get_server_pid "$name")")"); done
  report_figure "$1" "$(printf '%s\n' "${peaks[@]}" | jq --slurp max)" "<= ${parameters[memory_mib]}"
}

# Usage: measure_restart FIGURE_NAME SERVER_NAME... `cluster up` returns when the set is healthy again.
measure_restart() {
  local name pids=() start_time
  for name in "${@:2}"; do pids+=("$(get_server_pid "$name")"); done
  kill_processes "${pids[@]}"
  start_time=$EPOCHREALTIME
  "$SHOAL" cluster up cluster >/dev/null
  wait_until 600 is_cluster_healthy
  report_figure "$1" "$(get_elapsed_seconds "$start_time")" '< 5'
}

run_experiment() {
  start_cluster 3 --memory "${parameters[memory_mib]}MiB"
  local options=(--clients 2000 --file-size "${parameters[file_size]}" --directories 100 --create-with-content)
  run_load fill create "${options[@]}" --count "${parameters[files]}"
  report_figure verified_file_count "$(jq .verified_file_count fill.json)" "== ${parameters[files]}"
  report_figure creates_per_second "$(jq .operations_per_second fill.json)"
  report_peak_memory peak_memory_mib
  report_figure data_directory_mib "$(du --summarize --block-size=1M cluster/servers/server-1/data | cut -f 1)"

  # The kill follows writes at once, so that the restart has a log to replay.
  local scope
  for scope in leader set; do
    start_load tail create "${options[@]}" --duration 10 --record tail.record
    wait_until_loads_are_timing
    wait_until 600 grep -Eq '^ *[1-9][0-9]+\.[0-9] s' tail.log
    if [[ $scope == leader ]]; then
      measure_restart leader_restart_seconds "$(get_first_leader)"
    else
      measure_restart set_restart_seconds server-{1,2,3}
    fi
    wait_for_loads
  done
  run_load verify verify --record tail.record
  report_peak_memory peak_memory_after_restart_mib
}
