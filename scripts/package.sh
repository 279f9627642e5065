#!/bin/bash
# Installs missing packages and builds build/package/shoalfs_VERSION_ARCHITECTURE.deb.
set -euo pipefail
# shellcheck source=scripts/lib/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/lib/common.sh"

install_packages build package
build_targets shoal libshoal
rm -rf "$BUILD_DIRECTORY/package"
umask 022
cpack --config "$BUILD_DIRECTORY/CPackConfig.cmake" -B "$BUILD_DIRECTORY/package"
