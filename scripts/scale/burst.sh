# shellcheck shell=bash disable=SC2154
# Clients with their own connections each write files to one replica set at once, and then read them at once.
parameters=([connections]=12000 [processes]=12 [file_size]=667000 [files_per_client]=1 [memory]=64MiB [reference_files]=1500)

# Usage: sample_sockets ADDRESS... Prints each server's connections and their MiB of socket buffers, every 2 s.
sample_sockets() {
  local address
  while sleep 2 && [[ -d cluster ]]; do
    for address in "$@"; do
      ss --no-header --oneline --tcp --memory --numeric state established src "$address" |
        sed -E 's/.*skmem:\(r([0-9]+),.*,f([0-9]+),w([0-9]+),.*/\1 \2 \3/' |
        awk '{ size += $1 + $2 + $3 } END { print "[" NR "," size / 1048576 "]" }'
    done
  done
}

get_peak_memory_mib() {
  local path
  for path in cluster/servers/*/pid; do get_memory_mib VmHWM "$(<"$path")"; done | jq --slurp max
}

count_requests() {
  query_counters "[.servers[].request_counts.$1 // 0] | add"
}

# A saturated leader may hand over to a faster member, which is no failure.
count_unplanned_elections() {
  calculate "$(count_elections) - $(count_handovers)"
}

count_handovers() {
  awk '/handing over to/ { ++count } END { print count + 0 }' cluster/servers/*/log
}

run_experiment() {
  local client_count index addresses initial_election_count rate
  for client_count in 16 64; do
    start_cluster 3 --memory "${parameters[memory]}"
    run_load "reference-$client_count" create --separate-connections --threads 4 --clients "$client_count" \
      --file-size "${parameters[file_size]}" --count "${parameters[reference_files]}"
    remove_cluster
  done
  local -r best_rate=$(jq --slurp 'map(.operations_per_second) | max' reference-*.json)
  report_figure best_files_per_second "$best_rate"

  start_cluster 3 --memory "${parameters[memory]}"
  initial_election_count=$(count_unplanned_elections)
  mapfile -t addresses < <(query_status '.servers[].address')
  sample_sockets "${addresses[@]}" >sockets.json &
  local -r sampler_pid=$!
  # A client connects to three servers, so several processes are needed to stay within the descriptor limit.
  client_count=$((parameters[connections] / parameters[processes]))
  for ((index = 0; index < parameters[processes]; ++index)); do
    start_load "write-$index" create --separate-connections --threads 2 --clients "$client_count" \
      --file-size "${parameters[file_size]}" --count $((client_count * parameters[files_per_client])) \
      --check-fraction 0 --record "$index.record" --defer-verification
  done
  wait_for_loads
  rate=$(jq --slurp '(map(.operation_count) | add) /
    ((map(.start_unix_seconds + .duration_seconds) | max) - (map(.start_unix_seconds) | min))' write-*.json)
  report_figure files_per_second "$rate"
  report_figure share_of_best_rate "$rate / $best_rate" '>= 0.9'
  report_figure sends_per_write "$(count_requests write_inode) / $(jq --slurp 'map(.operation_count) | add' write-*.json)" '<= 1'
  report_figure peak_memory_after_writes_mib "$(get_peak_memory_mib)"

  for ((index = 0; index < parameters[processes]; ++index)); do
    start_load "read-$index" verify --separate-connections --threads 2 --clients "$client_count" --record "$index.record"
  done
  wait_for_loads
  kill_processes "$sampler_pid"
  report_figure verified_files "$(jq --slurp 'map(.verified_file_count) | add' read-*.json)"
  report_figure peak_memory_mib "$(get_peak_memory_mib)"
  report_figure peak_connections "$(jq --slurp 'map(.[0]) | max // 0' sockets.json)"
  report_figure peak_socket_memory_mib "$(jq --slurp 'map(.[1]) | max // 0' sockets.json)"
  report_figure handovers "$(count_handovers)"
  report_figure unplanned_elections "$(count_unplanned_elections) - $initial_election_count" '<= 0'
  run_fsck
}
