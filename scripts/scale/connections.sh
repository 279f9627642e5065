# shellcheck shell=bash disable=SC2154
# One replica set holds a TLS connection from each client while its leader is killed.
parameters=([connections]=12000 [processes]=24 [rate]=2400)

count_leader_connections() {
  local address
  address=$(query_status '.replica_sets[0].leader as $leader | .servers[] | select(.name == $leader).address')
  ss --no-header --tcp --numeric state established src "$address" | wc -l
}

has_all_connections() {
  (($(count_leader_connections) >= parameters[connections]))
}

run_experiment() {
  start_cluster 3
  # A client connects to up to three servers, so several processes are needed to stay within the descriptor limit.
  local index steady_time kill_time initial_election_count
  for ((index = 0; index < parameters[processes]; ++index)); do
    start_load "load-$index" publish --separate-connections --threads 1 --duration 3600 --histograms \
      --clients $((parameters[connections] / parameters[processes])) --rate $((parameters[rate] / parameters[processes]))
    wait_until_loads_are_timing
  done
  wait_until 120 has_all_connections
  sleep 10
  steady_time=$EPOCHREALTIME
  sleep 5
  report_figure connections_before "$(count_leader_connections)"
  report_figure leader_memory_mib "$(get_memory_mib VmRSS "$(get_server_pid "$(get_first_leader)")")"
  initial_election_count=$(query_counters '[.servers[] | select(.leader | not).election_count] | add')

  print_step "Killing the leader"
  kill_time=$EPOCHREALTIME
  kill_first_leader
  sleep 10
  wait_until 120 has_all_connections
  report_figure connections_after "$(count_leader_connections)" ">= ${parameters[connections]}"
  report_figure elections "$(count_elections) - $initial_election_count"
  stop_loads
  report_figure steady_p99_ms "$(summarize_window "$steady_time" "$kill_time" load-*.json | jq .p99_ms)"
  report_figure longest_outage_ms "$(jq --slurp 'map(.longest_outage_ms) | max' load-*.json)"
  report_figure longest_stall_ms "$(jq --slurp 'map(.longest_stall_ms) | max' load-*.json)"
}
