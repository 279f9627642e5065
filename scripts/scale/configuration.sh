# shellcheck shell=bash disable=SC2154
# The time and the messages for a layout change to reach every server, and races between conflicting changes.
parameters=([servers]=1000 [changes]=5 [races]=100)

# Prints the times, in seconds since the epoch, of the log lines on stdin.
parse_log_times() {
  cut -c 2-24 | date --file - +%s.%N
}

# Adds a set. The rebalance is paused, so that is one layout change.
measure_change() {
  local start_time version
  grow_cluster 3
  sleep 2
  version=$(query_status .layout_version)
  start_time=$(grep -h "configuration: version=$version " cluster/config-servers/*/log | parse_log_times)
  grep -h "received the layout: version=$version\$" cluster/servers/*/log | parse_log_times |
    jq --slurp "map((. - $start_time) * 1000) | sort" >delays.json
  report_figure informed_servers "$(jq length delays.json)" "== $(query_status '.servers | length')"
  report_figure messages "$(sed -n "s/.*pushed the layout: version=$version message_count=\([0-9]*\).*/\1/p" \
    cluster/config-servers/*/log | jq --slurp add)" "<= $(jq length delays.json)"
  report_figure propagation_p99_ms "$(jq '.[length * 0.99 | floor]' delays.json)" '<= 1000'
}

# Prints how many of two concurrent changes to the same version succeed.
count_winners() {
  local version rate
  version=$(query_status .config_version)
  for rate in 1GiB 2GiB; do
    { run_admin_command rebalance limit "$rate" --expected-version "$version" &>/dev/null && echo won; } &
  done | wc -l
}

run_experiment() {
  start_cluster "${parameters[servers]}"
  run_admin_command rebalance pause >/dev/null
  local index
  for ((index = 0; index < parameters[changes]; ++index)); do measure_change; done
  report_figure races_with_one_winner \
    "$(for ((index = 0; index < parameters[races]; ++index)); do count_winners; done | grep -cx 1)" "== ${parameters[races]}"
}
