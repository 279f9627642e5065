# shellcheck shell=bash disable=SC2154
# The main job in an open loop while servers are added and a leader is killed.
parameters=([servers]=400 [added_servers]=40 [sessions]=12000 [rate]=1500 [steady_seconds]=20)

# Usage: report_window NAME START_TIME END_TIME
report_window() {
  summarize_window "$2" "$3" main.json >"$1.json"
  jq --raw-output --arg name "$1" 'to_entries[] | "\($name)_\(.key) \(.value * 10 | round / 10)"' "$1.json"
}

get_growth_ratio() {
  jq --slurp ".[0].$1 / .[1].$1" growth.json steady.json
}

run_experiment() {
  start_cluster "${parameters[servers]}"
  local job=(mixed --duration 3600 --large-file-size 4MiB) steady_time growth_time end_time
  start_load main "${job[@]}" --clients "${parameters[sessions]}" --rate "${parameters[rate]}" --files 50000 --histograms
  # These sessions are paused through the growth, so they keep the old layout until they are refused.
  start_load paused "${job[@]}" --clients 100 --rate 100 --threads 1
  wait_until_loads_are_timing
  sleep 10
  steady_time=$EPOCHREALTIME
  sleep "${parameters[steady_seconds]}"

  kill -STOP "${load_pids[paused]}"
  growth_time=$EPOCHREALTIME
  grow_cluster "${parameters[added_servers]}"
  kill_first_leader
  wait_for_rebalance
  sleep 2
  end_time=$EPOCHREALTIME
  kill -CONT "${load_pids[paused]}"
  sleep 5
  stop_loads
  run_fsck

  report_window steady "$steady_time" "$growth_time"
  report_window growth "$growth_time" "$end_time"
  report_figure growth_seconds "$end_time - $growth_time"
  report_figure rate_ratio "$(get_growth_ratio operations_per_second)" '>= 0.8'
  report_figure p99_ratio "$(get_growth_ratio p99_ms)" '<= 2'
  report_figure stale_layout_refusals "$(query_counters '[.servers[].stale_layout_count] | add')" '> 0'
  report_figure elections "$(count_elections)"
  report_figure verified_file_count "$(jq .verified_file_count main.json)"
}
