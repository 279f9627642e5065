# shellcheck shell=bash disable=SC2154
# A rehearsal of the run on many machines, with the scripts of scripts/scale-hosts. Requires root and Debian's Python.
parameters=([server_hosts]=4 [servers_per_host]=3 [groups]=3 [mounts_per_group]=11 [mount_rate]=7 [seconds]=10)

readonly HOST_SCRIPT_DIRECTORY=$REPOSITORY_ROOT/scripts/scale-hosts
readonly ADDRESS=127.$((RANDOM % 200 + 1)).$((RANDOM % 250)).1 STORE_PORT=7000 FIRST_SERVER_PORT=7100
readonly STORE_ADDRESSES=("$ADDRESS":{7000..7002})

# Usage: run_on_server_host HOST_NAME COMMAND ARGUMENT...
run_on_server_host() {
  "$HOST_SCRIPT_DIRECTORY/server-host.sh" "$PWD/data/$1" "$PWD/logs" "${@:2}"
}

run_on_client_host() {
  print_step "$1 ${2:-}"
  "$HOST_SCRIPT_DIRECTORY/client-host.sh" "$PWD/client" "$@"
}

# Usage: start_server_hosts HOST_COUNT SERVER_COUNT [FIRST_HOST_INDEX]
start_server_hosts() {
  local index
  for ((index = ${3:-0}; index < ${3:-0} + $1; ++index)); do
    run_on_server_host "host$index" start "host$index" "$ADDRESS" $((FIRST_SERVER_PORT + 100 * index)) "$2" \
      --config-servers "${STORE_ADDRESSES[@]}" --credential cluster/server.pem
  done
}

start_store() {
  run_on_server_host store start-store "$ADDRESS" "$STORE_PORT" --config-servers "${STORE_ADDRESSES[@]}" \
    --credential cluster/server.pem
}

# Replaces the function of experiment.sh.
remove_cluster() {
  local path
  kill_processes "${load_pids[@]}"
  run_on_client_host stop
  for path in data/*; do run_on_server_host "${path#*/}" stop; done
}

write_settings() {
  local role
  mkdir cluster
  "$SHOAL" credentials create-authority cluster/authority.pem >/dev/null
  for role in server client administrator; do
    "$SHOAL" credentials issue --authority cluster/authority.pem --role "$role" "cluster/$role.pem" >/dev/null
  done
  printf 'servers = ["%s"]\ncredential = "client.pem"\n' "$ADDRESS:$FIRST_SERVER_PORT" >cluster/client.toml
  printf 'config_servers = ["%s", "%s", "%s"]\ncredential = "administrator.pem"\n' "${STORE_ADDRESSES[@]}" \
    >cluster/admin.toml
}

has_live_servers() {
  [[ $(query_status '[.servers[] | select(.alive)] | length' 2>/dev/null) == "$1" ]]
}

start_mounts_and_jobs() {
  local index groups=(paused:1)
  for ((index = 0; index < parameters[groups]; ++index)); do
    groups+=("group$index:${parameters[mounts_per_group]}")
  done
  run_on_client_host mount "$1-mounts" "$PWD/cluster/client.toml" "${groups[@]}"
  (($# == 1)) || run_on_client_host prepare "${@:2}"
  run_on_client_host start-jobs "$1-jobs"
}

inject_faults() {
  run_on_client_host signal STOP
  sleep "${parameters[seconds]}"
  print_step "Adding servers and killing a leader"
  run_admin_command add-servers >/dev/null
  run_on_server_host host0 kill-leader || run_on_server_host host1 kill-leader
  start_server_hosts 2 "${parameters[servers_per_host]}"
  wait_for_rebalance
  print_step "Killing the servers of one host"
  run_on_server_host host2 stop
  sleep 3
  start_server_hosts 3 "${parameters[servers_per_host]}"
  run_on_client_host signal CONT
}

run_experiment() {
  local server_count=$((parameters[server_hosts] * parameters[servers_per_host])) start_time path
  export SHOAL SHOAL_TEST_CLUSTER=1
  write_settings
  install -D /usr/bin/python3 python/bin/python3
  mkdir python/lib
  cp -rL /usr/lib/python3.* python/lib/ 2>/dev/null || true # Debian's tree has dangling links.
  start_store
  start_server_hosts "${parameters[server_hosts]}" "${parameters[servers_per_host]}"
  wait_until 60 has_live_servers "$server_count"
  run_admin_command create-volume >/dev/null
  start_server_hosts 3 1 "${parameters[server_hosts]}"
  wait_until 60 is_cluster_healthy
  "$HOST_SCRIPT_DIRECTORY/sample.py" >machine.samples &
  load_pids[machine]=$!
  "$HOST_SCRIPT_DIRECTORY/sample.py" --counters cluster/admin.toml >counters.samples &
  load_pids[counters]=$!
  start_mounts_and_jobs start "$PWD/python" --projects 30

  start_time=$((EPOCHSECONDS + parameters[seconds]))
  run_on_client_host load main 4 --projects 30 --client-rate "$(calculate "${parameters[mount_rate]} / 4")" \
    --start-at "$start_time" --duration $((4 * parameters[seconds])) &
  load_pids[main]=$!
  sleep $((parameters[seconds] + 2))
  inject_faults
  wait "${load_pids[main]}"
  run_on_client_host stop-jobs steps

  remove_cluster
  start_store
  start_server_hosts "${parameters[server_hosts]}" "${parameters[servers_per_host]}"
  start_server_hosts 3 1 "${parameters[server_hosts]}"
  start_mounts_and_jobs restart
  run_on_client_host verify verify
  run_fsck

  for path in {start,restart}-{mounts,jobs} steps main verify verify-paused; do
    echo "== $path"
    "$HOST_SCRIPT_DIRECTORY/results.py" "report-$([[ $path == @(main|verify*) ]] && echo loads || echo events)" \
      "client/results/$path.json.gz"
  done
  "$HOST_SCRIPT_DIRECTORY/results.py" report-machines machine.samples
  "$HOST_SCRIPT_DIRECTORY/results.py" report-counters counters.samples
}
