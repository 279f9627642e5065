# shellcheck shell=bash disable=SC2154
# Start time, idle memory and CPU, and elections under load.
parameters=([servers]=1000 [idle_seconds]=10 [load_seconds]=20)

# Usage: list_process_files NAME. Prints /proc/PID/NAME for every node.
list_process_files() {
  awk -v name="$1" '{ print "/proc/" $1 "/" name }' cluster/*/*/pid
}

get_cpu_seconds() {
  list_process_files stat | xargs cat | awk -v rate="$(getconf CLK_TCK)" '{ sum += $14 + $15 } END { print sum / rate }'
}

# Usage: list_memory_mib FIELD. Prints the field of smaps_rollup for every node.
list_memory_mib() {
  list_process_files smaps_rollup | xargs awk -v field="$1:" '$1 == field { print $2 / 1024 }'
}

measure_idle_cost() {
  sleep 5
  local start_cpu_seconds start_time=$EPOCHREALTIME
  start_cpu_seconds=$(get_cpu_seconds)
  sleep "${parameters[idle_seconds]}"
  report_figure idle_cores "($(get_cpu_seconds) - $start_cpu_seconds) / $(get_elapsed_seconds "$start_time")" '< 2'
  report_figure median_resident_mib "$(list_memory_mib Rss | jq --slurp 'sort | .[length / 2 | floor]')" '<= 48'
  report_figure mean_proportional_mib "$(list_memory_mib Pss | jq --slurp 'add / length')"
  report_figure max_resident_mib "$(awk '{ print "/proc/" $1 "/status" }' cluster/servers/*/pid |
    xargs awk '$1 == "VmRSS:" { print $2 / 1024 }' | jq --slurp max)" '<= 48'
}

run_experiment() {
  local start_time=$EPOCHREALTIME initial_election_count
  start_cluster "${parameters[servers]}"
  report_figure start_seconds "$(get_elapsed_seconds "$start_time")" '<= 60'
  measure_idle_cost
  initial_election_count=$(count_elections)
  run_load peak publish --clients 2000 --duration "${parameters[load_seconds]}"
  report_figure verified_file_count "$(jq .verified_file_count peak.json)"
  report_figure elections_under_peak_load "$(count_elections) - $initial_election_count" "<= ${parameters[servers]} / 100"
  report_figure config_store_elections "$(cat cluster/config-servers/*/log | grep -c 'raft: elected')"
}
