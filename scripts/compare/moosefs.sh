# shellcheck shell=bash disable=SC2154
# MooseFS with one master, which is not replicated. By default it never syncs; here the master and the chunk
# servers do.

# Usage: write_settings FILE SETTING...
write_settings() {
  printf '%s\n' WORKING_USER=root WORKING_GROUP=root NICE_LEVEL=0 DISABLE_OOM_KILLER=0 "${@:2}" >"$1"
}

start_system() {
  mkdir master
  cp /var/lib/mfs/metadata.mfs.empty master/metadata.mfs
  echo "$SERVER_ADDRESS / rw,alldirs,admin,maproot=0:0" >exports
  write_settings master.cfg DATA_PATH="$PWD/master" EXPORTS_FILENAME="$PWD/exports" \
    MATO{ML,CS,CL}_LISTEN_HOST="$SERVER_ADDRESS" CHANGELOG_SAVE_MODE=2
  start_daemon master mfsmaster -f -c "$PWD/master.cfg" start
  wait_until 30 has_output :9420 ss --listening --tcp --numeric

  local index directory
  for ((index = 1; index <= SERVER_COUNT; ++index)); do
    directory=$PWD/chunks-$index
    mkdir -p "$directory/disk"
    echo "$directory/disk" >"$directory/disks.cfg"
    write_settings "$directory.cfg" DATA_PATH="$directory" HDD_CONF_FILENAME="$directory/disks.cfg" \
      {MASTER,CSSERV_LISTEN}_HOST="$SERVER_ADDRESS" CSSERV_LISTEN_PORT=$((9500 + index)) HDD_FSYNC_BEFORE_CLOSE=1
    start_daemon "$directory" mfschunkserver -f -c "$directory.cfg" start
  done
  sleep 6 # The chunk servers scan their disks and register.
}

run_mount_daemon() {
  exec mfsmount -f "$1" -H "$SERVER_ADDRESS" -o mfsnice=0,mfsallowoomkiller
}

configure_root() {
  mfssetgoal -r "$REPLICA_COUNT" "${mount_points[0]}" >/dev/null
  mfssettrashtime -r 0 "${mount_points[0]}" >/dev/null
}
