# shellcheck shell=bash disable=SC2034
# GlusterFS with its client caches off, so that one mount sees another's changes at once.

# shellcheck source=scripts/compare/glusterfs.sh
source "$REPOSITORY_ROOT/scripts/compare/glusterfs.sh"
volume_options=(performance.stat-prefetch off performance.quick-read off performance.open-behind off)
mount_daemon_options=(--entry-timeout=0 --attribute-timeout=0 --negative-timeout=0)
