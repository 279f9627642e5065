#!/bin/bash
# The servers of one machine in a run on many machines (docs/scale.md). SHOAL names the executable.
# The servers advertise ADDRESS, and listen on LISTEN_ADDRESS if that is set.
#
# Usage: server-host.sh DATA_DIRECTORY LOG_DIRECTORY COMMAND ARGUMENT...
#   start NAME ADDRESS FIRST_PORT COUNT OPTION...  Start those of COUNT servers that do not run. Each takes two ports
#   start-store ADDRESS FIRST_PORT OPTION...       Start three configuration servers
#   kill-leader                                    Send SIGKILL to one leader
#   save-metrics                                   Write each server's metrics to LOG_DIRECTORY
#   stop                                           Send SIGKILL to all
set -euo pipefail
shopt -s nullglob
# shellcheck source=scripts/lib/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/../lib/common.sh"

readonly DATA_DIRECTORY=$1 LOG_DIRECTORY=$2

is_running() {
  [[ -e $1/pid ]] && grep -qsF "${1%/}/pid" "/proc/$(tr -cd 0-9 <"$1/pid")/cmdline"
}

start_servers() {
  local name=$1 address=$2 first_port=$3 count=$4 index port directory
  for ((index = 0; index < count; ++index)); do
    port=$((first_port + 2 * index))
    directory=$DATA_DIRECTORY/$name-$index
    if is_running "$directory"; then continue; fi
    mkdir -p "$directory" "$LOG_DIRECTORY"
    echo "$address/$((port + 1))" >"$directory/metrics-address"
    "$SHOAL" server --name "$name-$index" --failure-domain "$name" --advertise "$address:$port" \
      --listen "${LISTEN_ADDRESS:-$address}:$port" --metrics-address "${LISTEN_ADDRESS:-$address}:$((port + 1))" \
      --data-directory "$directory/data" --pid-file "$directory/pid" "${@:5}" &>>"$LOG_DIRECTORY/$name-$index.log" &
  done
}

start_store() {
  local port directory
  for port in "$2" $(($2 + 1)) $(($2 + 2)); do
    directory=$DATA_DIRECTORY/store-$port
    mkdir -p "$directory" "$LOG_DIRECTORY"
    "$SHOAL" config-server --advertise "$1:$port" --listen "${LISTEN_ADDRESS:-$1}:$port" \
      --data-directory "$directory/data" --pid-file "$directory/pid" "${@:3}" &>>"$LOG_DIRECTORY/store-$port.log" &
  done
}

read_metrics() {
  (
    exec 3<>"/dev/tcp/$(<"$1/metrics-address")"
    printf 'GET /metrics HTTP/1.0\r\n\r\n' >&3
    cat <&3
  )
}

kill_leader() {
  local directory
  for directory in "$DATA_DIRECTORY"/*/; do
    is_running "$directory" || continue
    [[ $(read_metrics "$directory") == *$'\nshoal_replica_is_leader 1'* ]] || continue
    kill -KILL "$(<"$directory/pid")"
    echo "$EPOCHREALTIME killed $(basename "$directory")"
    return
  done
  exit_with_error "no server in $DATA_DIRECTORY is a leader"
}

save_metrics() {
  local directory
  for directory in "$DATA_DIRECTORY"/*/; do
    if is_running "$directory"; then read_metrics "$directory" >"$LOG_DIRECTORY/$(basename "$directory").metrics"; fi
  done
}

stop_servers() {
  local directory pids=()
  for directory in "$DATA_DIRECTORY"/*/; do
    if is_running "$directory"; then pids+=("$(<"$directory/pid")"); fi
  done
  kill_processes "${pids[@]}"
}

case $3 in
  start) start_servers "${@:4}" ;;
  start-store) start_store "${@:4}" ;;
  kill-leader) kill_leader ;;
  save-metrics) save_metrics ;;
  stop) stop_servers ;;
  *) exit_with_error "unknown command '$3'" ;;
esac
