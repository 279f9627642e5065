# shellcheck shell=bash disable=SC2154
# Requests that the servers count for each missing name in a wide directory, at rest and during a rebalance.
parameters=([servers]=12 [added_servers]=3 [lookups]=200000)

# Omits the requests that servers and the controller send for moves and for directory times.
count_client_requests() {
  query_counters '.request_counts | del(.import_batch, .run_move, .scan_usage, .initialize_set, .touch_directories) | add'
}

count_refusals() {
  query_counters '[.servers[].stale_layout_count] | add'
}

# Usage: start_lookups BENCH_OPTION... Sets initial_request_count.
start_lookups() {
  initial_request_count=$(count_client_requests)
  start_load miss miss "${file_options[@]}" --resume "$@"
}

# Usage: report_requests_per_lookup NAME REFUSAL_COUNT
report_requests_per_lookup() {
  local request_count=$(($(count_client_requests) - initial_request_count - overhead_request_count - $2))
  report_figure "$1" "$request_count / $(jq .operation_count miss.json)" '<= 1.01'
}

run_experiment() {
  start_cluster "${parameters[servers]}"
  file_options=(--seed "$RANDOM" --clients 64 --files 5000 --record files.record)
  run_load fill miss "${file_options[@]}" --count 1
  # A run with a single lookup counts the requests for preparing and verifying.
  start_lookups --count 1
  wait_for_loads
  overhead_request_count=$(($(count_client_requests) - initial_request_count - 1))

  start_lookups --count "${parameters[lookups]}"
  wait_for_loads
  report_requests_per_lookup requests_per_miss 0

  run_admin_command rebalance pause >/dev/null
  grow_cluster "${parameters[added_servers]}"
  start_lookups --duration 3600
  wait_until_loads_are_timing
  run_admin_command rebalance resume >/dev/null
  wait_for_rebalance
  stop_loads
  report_figure lookups_during_rebalance "$(jq .operation_count miss.json)"
  report_figure refusals_during_rebalance "$(count_refusals)"
  report_requests_per_lookup unrefused_requests_per_miss_during_rebalance "$(count_refusals)"
}
