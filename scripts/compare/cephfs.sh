# shellcheck shell=bash disable=SC2154
# CephFS with one monitor, one metadata server and ceph-fuse. Each OSD has a preallocated file as its device.

generate_uuid() {
  echo "$(</proc/sys/kernel/random/uuid)"
}

# Usage: write_ceph_settings CLUSTER_UUID
write_ceph_settings() {
  local device_mib=$((1024 + parameters[stream_mib] * REPLICA_COUNT / SERVER_COUNT))
  printf '%s\n' '[global]' "fsid=$1" "mon_host=[v2:$SERVER_ADDRESS:3300]" auth_{cluster,service,client}_required=none \
    "run_dir=$PWD/run" "log_file=$PWD/logs/\$name.\$pid.log" "mon_cluster_log_file=$PWD/logs/cluster.log" \
    "crash_dir=$PWD/logs" {mon,osd,mds}"_data=$PWD/\$name" "osd_pool_default_size=$REPLICA_COUNT" \
    osd_crush_chooseleaf_type=0 osd_pool_default_pg_autoscale_mode=off "bluestore_block_size=$((device_mib << 20))" \
    bluestore_block_preallocate_file=true bluestore_debug_enforce_settings=ssd \
    '[osd]' {public,cluster}"_addr=$SERVER_ADDRESS" '[mds]' "public_addr=$SERVER_ADDRESS" >"$CEPH_CONF"
}

# Usage: run_osd INDEX
run_osd() {
  local uuid
  uuid=$(generate_uuid)
  mkdir "osd.$1"
  ceph osd new "$uuid" "$1"
  ceph-osd --id "$1" --mkfs --osd-uuid "$uuid"
  exec ceph-osd --foreground --id "$1"
}

start_system() {
  export CEPH_CONF=$PWD/ceph.conf
  local uuid index
  uuid=$(generate_uuid)
  mkdir run logs mon.a mds.a
  write_ceph_settings "$uuid"
  monmaptool --create --fsid "$uuid" --addv a "[v2:$SERVER_ADDRESS:3300]" monmap
  ceph-mon --id a --mkfs --monmap monmap
  start_daemon mon ceph-mon --foreground --id a
  for ((index = 0; index < SERVER_COUNT; ++index)); do start_daemon "osd-$index" run_osd "$index"; done
  start_daemon mds ceph-mds --foreground --id a
  wait_until 180 has_output " $SERVER_COUNT up" ceph osd stat
  ceph osd pool create data 128
  ceph osd pool create metadata 32
  ceph fs new compared metadata data
  wait_until 120 has_output active ceph mds stat
}

run_mount_daemon() {
  exec ceph-fuse -f "$1"
}
