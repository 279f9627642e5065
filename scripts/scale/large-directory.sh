# shellcheck shell=bash disable=SC2154
# Publish and lookup rates in a large directory against a small one, and `ls -f` through a mount.
parameters=([servers]=12 [files]=2000000 [small_files]=10000 [file_size]=256 [rounds]=3 [publishes]=100000)

# Usage: run_in_directory small|large WORKLOAD BENCH_OPTION...
run_in_directory() {
  local -A file_counts=([small]=${parameters[small_files]} [large]=${parameters[files]})
  run_load "$1" "${@:2}" --seed "$seed" --files "${file_counts[$1]}" \
    --file-size "${parameters[file_size]}" --record "$1.record" --defer-verification
}

# Usage: compare_rates NAME WORKLOAD BENCH_OPTION... Each round has a new small directory.
compare_rates() {
  local round small_rates=() large_rates=()
  for ((round = 0; round < parameters[rounds]; ++round)); do
    run_in_directory small "${@:2}"
    small_rates+=("$(jq '.operations_per_second | round' small.json)")
    run_in_directory large "${@:2}" --resume
    large_rates+=("$(jq '.operations_per_second | round' large.json)")
  done
  echo "$1_per_second small: ${small_rates[*]} large: ${large_rates[*]}"
  report_figure "$1_rate_ratio" "$(IFS=+ && echo "(${large_rates[*]}) / (${small_rates[*]})")" '>= 0.8'
}

measure_listing() {
  start_mount
  local directory start_time
  directory=mount/$(jq --raw-output .directory large.json)/files-0
  start_time=$EPOCHREALTIME
  # shellcheck disable=SC2012 # `ls` is what is measured. The third line follows "." and "..".
  { ls -f "$directory" || true; } | head -n 3 >/dev/null
  report_figure first_entries_ms "$(get_elapsed_seconds "$start_time") * 1000" '<= 100'
  start_time=$EPOCHREALTIME
  ls -f "$directory" >names
  report_figure list_seconds "$(get_elapsed_seconds "$start_time")" '<= 5'
  report_figure mount_peak_memory_mib "$(get_memory_mib VmHWM "$mount_pid")"
  local expected_count=$((parameters[files] + 3)) # With ".", ".." and the one file of the timed phase.
  report_figure listed_names "$(wc -l <names)" "== $expected_count"
  report_figure distinct_names "$(LC_ALL=C sort --unique names | wc -l)" "== $expected_count"
}

run_experiment() {
  seed=$RANDOM
  start_cluster "${parameters[servers]}"
  run_in_directory large create --clients 1000 --count 1 --create-with-content
  measure_listing
  compare_rates lookup lookup --clients 1000 --duration 3
  compare_rates mount_lookup lookup --clients 1000 --duration 3 --mount mount
  compare_rates publish publish --clients 1000 --count "${parameters[publishes]}"
  run_load verify verify --record large.record --clients 1000
  report_figure verified_file_count "$(jq .verified_file_count verify.json)"
}
