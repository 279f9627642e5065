# shellcheck shell=bash disable=SC2154
# Large reads and writes while the links of one set are saturated. Run it as root under `unshare --net`.
parameters=([link_mbit]=400 [sessions]=512)

list_server_ports() {
  ss --no-header --listening --tcp --numeric --processes |
    grep -E "pid=($(cat cluster/servers/*/pid | xargs | tr ' ' '|'))," | awk '{ sub(/.*:/, "", $4); print $4 }'
}

# Limits the traffic from and to each server's port. Each direction queues up to 5 MiB.
cap_links() {
  local port direction class_id=0
  tc qdisc add dev lo root handle 1: htb
  for port in $(list_server_ports); do
    for direction in sport dport; do
      ((++class_id))
      tc class add dev lo parent 1: classid "1:$class_id" htb rate "${parameters[link_mbit]}mbit" burst 256k quantum 60000
      tc qdisc add dev lo parent "1:$class_id" bfifo limit 5m
      tc filter add dev lo parent 1: protocol ip u32 match ip "$direction" "$port" 0xffff flowid "1:$class_id"
    done
  done
}

# Usage: measure_link_share NAME LINK_COUNT CLIENT_COUNT BENCH_ARGUMENT... Each client runs one iteration.
measure_link_share() {
  local arguments=("${@:4}" --clients "$3" --separate-connections --seed "$RANDOM" --record "$1.record" --defer-verification)
  run_load fill "${arguments[@]}" --count 1
  cap_links
  run_load "$1" "${arguments[@]}" --resume --count "$3"
  tc qdisc delete dev lo root
  report_figure "$1_share_of_links" "$(jq .bytes_per_second "$1.json") * 8 / ($2 * ${parameters[link_mbit]} * 1e6)"
  report_figure "$1_max_ms" "$(jq .max_ms "$1.json")"
}

run_experiment() {
  [[ -z $(ip link show up) ]] || exit_with_error "capped-links requires a new network namespace: use unshare --net"
  ip link set lo up mtu 9000
  start_cluster 3
  measure_link_share popular_file 3 "${parameters[sessions]}" read --files 1 --file-size 1MiB
  measure_link_share stream_read 3 8 stream-read --large-file-size 256MiB
  measure_link_share stream_write 1 16 stream-write --large-file-size 32MiB
}
