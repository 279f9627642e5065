#!/bin/bash
# Installs missing packages and builds an optimized build/bin/shoal and build/lib/libshoal.so.
set -euo pipefail
# shellcheck source=scripts/lib/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/lib/common.sh"

install_packages build run
build_targets shoal libshoal
echo "Built $BUILD_DIRECTORY/bin/shoal"
