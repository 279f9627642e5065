# shellcheck shell=bash disable=SC2154
# Leaders get KILL, TERM or (as a control) CONT under an open-loop load, or under a closed loop with rate=0.
parameters=([servers]=12 [signal]=KILL [workload]=publish [rate]=4000 [repeats]=5)

# Prints the longest latency of a whole operation in the two seconds around the signal.
measure_failover() {
  local rate_option=() pid
  ((parameters[rate] == 0)) || rate_option=(--rate "${parameters[rate]}")
  pid=$(get_server_pid "$(get_first_leader)")
  start_load load "${parameters[workload]}" --duration 3 "${rate_option[@]}"
  wait_until_loads_are_timing
  sleep "0.$((RANDOM % 400 + 300))"
  kill "-${parameters[signal]}" "$pid"
  wait_for_loads
  [[ ${parameters[signal]} == CONT ]] || wait_until 60 has_exited "$pid"
  jq '[.series[1:][].max_ms] | max' load.json
}

run_experiment() {
  [[ ${parameters[signal]} =~ ^(KILL|TERM|CONT)$ ]] || exit_with_error "signal must be KILL, TERM or CONT, not ${parameters[signal]}"
  start_cluster "${parameters[servers]}"
  local repeat_index target='<= 500'
  [[ ${parameters[signal]} == KILL ]] || target='< 50'
  for ((repeat_index = 0; repeat_index < parameters[repeats]; ++repeat_index)); do
    measure_failover >latency
    report_figure max_latency_ms "$(<latency)" "$target"
    "$SHOAL" cluster up cluster >/dev/null
    wait_until 60 is_cluster_healthy
  done
}
