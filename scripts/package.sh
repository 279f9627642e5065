#!/bin/bash
# Installs missing packages and builds the Debian packages shoalfs and shoalfs-client and the client archive in
# build/package.
set -euo pipefail
# shellcheck source=scripts/lib/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/lib/common.sh"

install_packages build package
"$REPOSITORY_ROOT/scripts/build-optimized.sh" client_executable archive_launcher
rm -rf "$BUILD_DIRECTORY/package"
umask 022
cpack=(cpack --config "$REPOSITORY_ROOT/build-optimized/CPackConfig.cmake" -B "$BUILD_DIRECTORY/package")
"${cpack[@]}"
"${cpack[@]}" -D SHOAL_PACKAGE=client
"${cpack[@]}" -D SHOAL_PACKAGE=archive -G TGZ
