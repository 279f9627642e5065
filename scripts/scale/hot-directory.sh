# shellcheck shell=bash disable=SC2154
# Open-loop publish latency in a new directory, which widens during the run, against one that is already wide.
parameters=([servers]=12 [rate]=15000 [clients]=2048 [seconds]=3 [rounds]=3)

# Usage: measure_latency NAME BENCH_OPTION...
measure_latency() {
  run_load "$1" publish --clients "${parameters[clients]}" --rate "${parameters[rate]}" \
    --duration "${parameters[seconds]}" "${@:2}"
  report_figure "$1_p99_ms" "$(jq .p99_ms "$1.json")"
  report_figure "$1_max_ms" "$(jq .max_ms "$1.json")"
}

run_experiment() {
  start_cluster "${parameters[servers]}"
  # The first requests between two sets wait for a TLS handshake.
  run_load warmup publish --clients 1000 --count $((parameters[servers] * 500))
  local round
  for ((round = 0; round < parameters[rounds]; ++round)); do
    measure_latency new_directory
    measure_latency wide_directory --files 3000
  done
}
