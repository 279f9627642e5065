# shellcheck shell=bash disable=SC2154
# GlusterFS with default settings. Its client caches are not coherent.

volume_options=()
mount_daemon_options=()

run_gluster() {
  gluster --mode=script --timeout=150 "$@"
}

start_system() {
  # The sockets, pid files and logs have fixed paths. These mounts exist only in the namespace.
  mkdir -p state bricks logs /var/log/glusterfs
  spread_subdirectories bricks
  mount --types tmpfs tmpfs /run
  mkdir /run/gluster
  mount --bind logs /var/log/glusterfs
  has_private_run_directory=1
  sed "s#/var/lib/glusterd#$PWD/state#" /etc/glusterfs/glusterd.vol >glusterd.vol
  start_daemon glusterd glusterd --no-daemon --volfile "$PWD/glusterd.vol"
  wait_until 30 run_gluster pool list &>/dev/null

  local bricks
  mapfile -t bricks < <(seq --format "$SERVER_ADDRESS:$PWD/bricks/%g" "$SERVER_COUNT")
  run_gluster volume create compared replica "$REPLICA_COUNT" "${bricks[@]}" force
  if ((${#volume_options[@]} > 0)); then run_gluster volume set compared "${volume_options[@]}"; fi
  run_gluster volume start compared
  wait_until 60 are_bricks_online
}

are_bricks_online() {
  (($(run_gluster volume status compared detail | grep -cE '^Online +: Y') == SERVER_COUNT))
}

list_child_daemons() {
  [[ -v has_private_run_directory ]] || return 0
  find /run/gluster -name '*.pid' -exec awk 1 {} +
}

run_mount_daemon() {
  exec glusterfs --no-daemon --volfile-server="$SERVER_ADDRESS" --volfile-id=compared --log-file=- \
    "${mount_daemon_options[@]}" "$1"
}
