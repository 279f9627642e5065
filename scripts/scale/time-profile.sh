# shellcheck shell=bash disable=SC2154
# Where the main job's time goes: steady, in growth, and when each client process has a fixed count of operations.
parameters=([servers]=400 [added_servers]=40 [sessions]=12000 [rate]=1500 [processes]=20 [operations]=120000)

# Prints cumulative counters as JSON. The times of the servers' event loops are those of their main threads.
read_counters() {
  local loop_times
  loop_times=$(awk '{ print "/proc/" $1 "/schedstat" }' cluster/servers/*/pid | xargs cat 2>/dev/null |
    awk '{ cpu += $1; runnable += $2 } END { print "loop_cores:" cpu / 1e9 ",runnable_loops:" runnable / 1e9 }') || true
  calculate "{time: $EPOCHREALTIME, $loop_times,
    $(awk -v rate="$(getconf CLK_TCK)" 'NR == 1 { printf "user_cores: %f, kernel_cores: %f, idle_cores: %f, stolen_cores: %f",
      ($2 + $3) / rate, ($4 + $7 + $8) / rate, ($5 + $6) / rate, $9 / rate }' /proc/stat),
    $(awk '{ printf "disk_mib: %f, disk_busy: %f, disk_flushes: %f", $7 / 2048, $10 / 1000, $16 }' \
    "/sys/dev/block/$(stat --format '%Hd:%Ld' .)/stat"),
    sent_mib: $(awk '$1 == "lo:" { printf "%f", $10 / 1048576 }' /proc/net/dev)}"
}

# Usage: report_rates NAME START_COUNTERS END_COUNTERS. Prints each counter's increase in a second.
report_rates() {
  echo "$1 $(jq --null-input --compact-output --argjson a "$2" --argjson b "$3" '($b.time - $a.time) as $seconds |
    {$seconds} + ($b | del(.time) | with_entries(.value = (.value - $a[.key]) / $seconds)) |
    map_values(. * 10 | round / 10)')"
}

# Usage: report_latency NAME START_COUNTERS END_COUNTERS RESULT_FILE...
report_latency() {
  echo "$1_latency $(summarize_window "$(jq .time <<<"$2")" "$(jq .time <<<"$3")" "${@:4}" |
    jq --compact-output 'map_values(round)')"
}

# Usage: report_completion NAME START_TIME. Reads one completion time from each line.
report_completion() {
  echo "$1_seconds $(jq --slurp --compact-output --argjson start_time "$2" 'map(. - $start_time | . * 10 | round / 10) |
    sort | {count: length, half: .[length / 2 | floor], ninety: .[length * 0.9 - 1 | ceil], last: last}')"
}

# Prints the time at which the store recorded each finished move.
list_move_completion_times() {
  local timestamp count
  sed -nE 's/^\[([^]]+)\].*finished_move_count=([1-9][0-9]*).*/\2 \1/p' cluster/config-servers/*/log |
    while read -r count timestamp; do yes "$(date --date "$timestamp" +%s.%N)" | head -n "$count" || true; done
}

profile_open_loop() {
  local steady growth end
  start_load main mixed --duration 3600 --large-file-size 4MiB --clients "${parameters[sessions]}" \
    --rate "${parameters[rate]}" --files 10000 --histograms
  wait_until_loads_are_timing
  sleep 10
  steady=$(read_counters)
  sleep 15
  growth=$(read_counters)
  grow_cluster "${parameters[added_servers]}"
  kill_first_leader
  wait_for_rebalance
  end=$(read_counters)
  stop_loads
  report_rates steady "$steady" "$growth"
  report_latency steady "$steady" "$growth" main.json
  report_rates growth "$growth" "$end"
  report_latency growth "$growth" "$end" main.json
  list_move_completion_times | report_completion move "$(jq .time <<<"$growth")"
}

profile_closed_loop() {
  local index start end process_count=${parameters[processes]} start_time=$((EPOCHSECONDS + 20))
  for ((index = 0; index < process_count; ++index)); do
    start_load "batch-$index" mixed --large-file-size 4MiB --threads 1 --files 100 --start-at "$start_time" --histograms \
      --clients $((parameters[sessions] / process_count)) --count $((parameters[operations] / process_count)) \
      --record "batch-$index.record" --defer-verification
  done
  sleep "$(calculate "[$start_time - $EPOCHREALTIME, 0] | max")"
  start=$(read_counters)
  wait_for_loads
  end=$(read_counters)
  report_rates batch "$start" "$end"
  report_latency batch "$start" "$end" batch-*.json
  jq '.start_unix_seconds + .duration_seconds' batch-*.json | report_completion process "$start_time"
}

run_experiment() {
  start_cluster "${parameters[servers]}"
  profile_open_loop
  profile_closed_loop
  report_figure elections "$(count_elections)"
  run_fsck
}
