# shellcheck shell=bash disable=SC2154
# `pipeline` and `publish` with one directory layout: narrow-first or always-wide.
parameters=([servers]=12 [layout]=narrow-first [seconds]=5)

# Usage: measure_peak NAME BENCH_ARGUMENT...
measure_peak() {
  run_load "$@" --duration "${parameters[seconds]}"
  report_figure "$1_per_second" "$(jq '.operations_per_second | round' "$1.json")"
  report_figure "$1_p99_ms" "$(jq .p99_ms "$1.json")"
}

run_experiment() {
  start_cluster "${parameters[servers]}"
  # The first requests between two sets wait for a TLS handshake.
  run_load warmup publish --clients 1000 --count $((parameters[servers] * 100))
  run_load single pipeline --clients 1 --duration "${parameters[seconds]}"
  local operation
  for operation in mkdir publish list rmdir; do
    report_figure "one_client_${operation}_p50_ms" "$(jq ".operations.$operation.p50_ms" single.json)"
  done
  measure_peak pipeline pipeline --clients 256
  measure_peak publish publish --clients 1000
}
