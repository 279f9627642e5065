# shellcheck shell=bash disable=SC2154
# One leader's event loop shares its core with busy loops while a closed loop publishes to all sets.
parameters=([servers]=12 [busy_loops]=2 [duration]=8 [layout]=always-wide)

run_experiment() {
  start_cluster "${parameters[servers]}"
  local core=$(($(nproc) - 1)) index initial_election_count busy_pids=()
  initial_election_count=$(count_elections)
  if ((parameters[busy_loops] > 0)); then
    taskset --cpu-list --pid "$core" "$(get_server_pid "$(get_first_leader)")" >/dev/null
  fi
  for ((index = 0; index < parameters[busy_loops]; ++index)); do
    # Its own session gives it the same scheduling weight as a server.
    setsid taskset --cpu-list "$core" timeout $((parameters[duration] + 10)) sha256sum /dev/zero &
    busy_pids+=($!)
  done
  run_load load publish --duration "${parameters[duration]}" --clients 512
  ((${#busy_pids[@]} == 0)) || kill "${busy_pids[@]}" 2>/dev/null || true
  report_figure first_second_operations "$(jq '.series[0].operations_per_second' load.json)"
  report_figure last_seconds_operations_per_second "$(jq '[.series[-4:-1][].operations_per_second] | add / length' load.json)"
  report_figure max_latency_ms "$(jq .max_ms load.json)"
  report_figure handovers "$(count_elections) - $initial_election_count"
}
