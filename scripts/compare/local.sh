# shellcheck shell=bash
# The file system of TMPDIR, through bind mounts. They share one page cache, so no read is cold.

start_system() {
  mkdir local
}

run_mount_daemon() {
  mount --bind local "$1"
  while mountpoint --quiet "$1"; do sleep 0.1; done
}
