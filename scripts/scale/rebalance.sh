# shellcheck shell=bash disable=SC2154
# How much data growth moves, how even the sets end, and a rebalance that races a growing directory.
parameters=([servers]=30 [added_servers]=3 [files]=400000 [directories]=1000 [layout]=narrow-first)

measure_moved_data() {
  run_load fill create --clients 1000 --count "${parameters[files]}" --directories "${parameters[directories]}"
  local old_set_count=$((parameters[servers] / 3)) added_set_count=$((parameters[added_servers] / 3))
  grow_cluster "${parameters[added_servers]}"
  wait_for_rebalance
  run_fsck
  # The numerator includes metadata and the denominator does not, so this is an upper bound.
  report_figure moved_over_minimum "$(query_counters '[.servers[].exported_bytes] | add') /
    ($(jq .data_bytes fsck.json) * $added_set_count / ($old_set_count + $added_set_count))" '<= 1.1'
  report_figure batches_between_old_sets "$(count_imported_batches "$old_set_count")" '== 0'
  sleep 5 # The sources delete their copies after the rebalance has ended.
  local field
  for field in slot_count stored_bytes; do
    report_figure "${field}_max_deviation" \
      "$(query_status "[.replica_sets[].$field] | (add / length) as \$mean | map(. / \$mean - 1 | fabs) | max")" '<= 0.05'
  done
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
  measure_moved_data
  measure_rebalance_under_load
}
