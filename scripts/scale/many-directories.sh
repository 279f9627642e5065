# shellcheck shell=bash disable=SC2154
# Growth with few and with many directories, each with one file on average.
parameters=([servers]=30 [added_servers]=3 [few]=1000 [many]=1000000)

# Usage: measure_growth NAME. The rebalance is paused at first, so that adding the set is one layout change.
measure_growth() {
  local count=${parameters[$1]} start_time initial_sync_count
  start_cluster "${parameters[servers]}"
  run_load fill create --clients 2000 --directories "$count" --zipf 0 --count "$count" --file-size 0 --record fill.record
  run_admin_command rebalance pause >/dev/null
  start_time=$EPOCHREALTIME
  grow_cluster "${parameters[added_servers]}"
  report_figure "$1_new_set_serves_seconds" "$(get_elapsed_seconds "$start_time")"

  initial_sync_count=$(query_counters '[.servers[] | select(.leader).sync_count] | add')
  start_time=$EPOCHREALTIME
  run_admin_command rebalance resume >/dev/null
  wait_for_rebalance
  report_figure "$1_rebalance_seconds" "$(get_elapsed_seconds "$start_time")"
  report_figure "$1_leader_syncs" "$(query_counters '[.servers[] | select(.leader).sync_count] | add') - $initial_sync_count"
  report_figure "$1_exported_bytes_per_directory" "$(query_counters '[.servers[].exported_bytes] | add') / $count"
  report_figure "$1_batches_between_old_sets" "$(count_imported_batches $((parameters[servers] / 3)))" '== 0'
  run_load verify verify --record fill.record --clients 2000
  run_fsck
  remove_cluster
}

run_experiment() {
  measure_growth few
  measure_growth many
}
