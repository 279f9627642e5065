# shellcheck shell=bash disable=SC2154
# How much data growth moves, how even the sets end, and a rebalance that races a growing directory.
parameters=([servers]=30 [added_servers]=3 [files]=400000 [directories]=1000 [layout]=narrow-first [idle_seconds]=45)

# Usage: get_max_deviation FIELD, a field of the status of a set.
get_max_deviation() {
  query_status "[.replica_sets[].$1] | (add / length) as \$mean | map(. / \$mean - 1 | fabs) | max"
}

count_exported_bytes() {
  query_counters '[.servers[].exported_bytes] | add'
}

# The controller levels uneven sets after 30 s. With idle_seconds=0, the growth starts from uneven sets.
measure_leveling() {
  sleep 2 # For the next heartbeats.
  report_figure stored_bytes_max_deviation_after_filling "$(get_max_deviation stored_bytes)"
  sleep "${parameters[idle_seconds]}"
  wait_for_rebalance
  report_figure stored_bytes_max_deviation_before_growth "$(get_max_deviation stored_bytes)"
  report_figure leveled_over_stored_bytes "$(count_exported_bytes) / $(query_status '[.replica_sets[].stored_bytes] | add')"
}

measure_moved_data() {
  local old_set_count=$((parameters[servers] / 3)) added_set_count=$((parameters[added_servers] / 3))
  local leveled_bytes leveling_batch_count
  leveled_bytes=$(count_exported_bytes)
  leveling_batch_count=$(count_imported_batches "$old_set_count")
  grow_cluster "${parameters[added_servers]}"
  wait_for_rebalance
  # The numerator includes metadata and the denominator does not, so this is an upper bound.
  report_figure moved_over_minimum "($(count_exported_bytes) - $leveled_bytes) /
    (${parameters[files]} * 4096 * $added_set_count / ($old_set_count + $added_set_count))" '<= 1.1'
  report_figure batches_between_old_sets "$(count_imported_batches "$old_set_count") - $leveling_batch_count" '== 0'
  sleep 5 # The sources delete their copies after the rebalance has ended.
  local field
  for field in slot_count stored_bytes; do
    report_figure "${field}_max_deviation" "$(get_max_deviation "$field")" '<= 0.05'
  done
  run_load verify verify --record fill.record --clients 1000
  run_fsck
}

measure_rebalance_under_load() {
  start_load hot publish --clients 1000 --duration 3600 --file-size 1KiB --histograms
  wait_until_loads_are_timing
  sleep 2
  local steady_time=$EPOCHREALTIME growth_time end_time steady_rate
  sleep 5
  growth_time=$EPOCHREALTIME
  grow_cluster "${parameters[added_servers]}"
  wait_for_rebalance
  end_time=$EPOCHREALTIME
  stop_loads
  run_fsck
  steady_rate=$(summarize_window "$steady_time" "$growth_time" hot.json | jq .operations_per_second)
  report_figure peak_publishes_per_second "$steady_rate"
  report_figure rebalance_seconds_at_peak_load "$end_time - $growth_time"
  report_figure rate_ratio \
    "$(summarize_window "$growth_time" "$end_time" hot.json | jq .operations_per_second) / $steady_rate" '>= 0.8'
}

run_experiment() {
  start_cluster "${parameters[servers]}"
  run_load fill create --clients 1000 --count "${parameters[files]}" --directories "${parameters[directories]}" \
    --record fill.record --defer-verification
  measure_leveling
  measure_moved_data
  measure_rebalance_under_load
}
