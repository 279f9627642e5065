# shellcheck shell=bash disable=SC2154
# The limits of the machine itself: syncs, disk bandwidth and the loopback round trip.

start_system() {
  start_daemon sockperf sockperf server --tcp --ip "$SERVER_ADDRESS"
}

# Usage: run_fio FIO_OPTION... The result goes to result.json.
run_fio() {
  fio --directory . --group_reporting --output-format json "$@" | jq '.jobs[0]' >result.json
}

# Each writer overwrites 4 KiB of its own file and calls fdatasync, the cheapest durable write.
report_syncs() {
  local writer_count options=(--name sync --rw write --direct 1 --size 16M)
  run_fio "${options[@]}" --bs 1M --numjobs "$SERVER_COUNT" --end_fsync 1
  for writer_count in 1 "$REPLICA_COUNT" "$SERVER_COUNT"; do
    run_fio "${options[@]}" --bs 4k --numjobs "$writer_count" --fdatasync 1 --time_based --runtime 2
    print_result "$writer_count-writer syncs/s" .write.iops
    print_result "$writer_count-writer mean sync ms" "1000 * $writer_count / .write.iops"
  done
}

report_bandwidth() {
  local direction
  for direction in write read; do
    run_fio --name stream --rw "$direction" --direct 1 --bs 1M --ioengine libaio --iodepth 8 --end_fsync 1 \
      --numjobs "$REPLICA_COUNT" --size "${parameters[stream_mib]}M"
    print_result "disk $direction MiB/s" ".$direction.bw_bytes / 1048576"
  done
}

measure_system() {
  report_syncs
  report_bandwidth
  print_figure 'loopback round trip p50 us' "$(sockperf ping-pong --tcp --ip "$SERVER_ADDRESS" --msg-size 128 --time 1 \
    --full-rtt | awk '/percentile 50.000/ { print $NF }')"
}
