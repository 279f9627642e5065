#!/bin/bash
# Tests the documented configurations of Samba and rclone, and the alert rules with Prometheus.
# It extracts those programs into build/integrations, because their Debian packages would start system services.
# Needs root, and micromamba for an rclone that has `serve s3`.
set -euo pipefail
# shellcheck source=scripts/lib/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/lib/common.sh"

readonly PREFIX=$BUILD_DIRECTORY/integrations

command -v micromamba >/dev/null || exit_with_error "micromamba not found: it installs rclone from conda-forge"
install_packages build run faults integrations
build_targets shoal

rm -rf "$PREFIX"
mkdir "$PREFIX"
cd "$PREFIX"
apt-get -qq -o Acquire::Retries=3 -o APT::Sandbox::User=root download prometheus \
  "samba=$(dpkg-query --show --showformat='${Version}' samba-libs)"
for package in *.deb; do dpkg-deb --extract "$package" .; done
micromamba create --quiet --yes --prefix "$PREFIX/rclone" --override-channels --channel conda-forge 'rclone>=1.73'

export PATH=$PREFIX/usr/sbin:$PREFIX/usr/bin:$PREFIX/rclone/bin:$PATH
for script in "$REPOSITORY_ROOT"/tests/faults/integrations/*-*.py; do
  echo "Running ${script##*/}"
  "$REPOSITORY_ROOT/tests/faults/run.py" "integrations/$(basename "$script" .py)"
done
