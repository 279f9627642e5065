#!/bin/bash
# Installs missing packages and builds an optimized build/bin/shoal.
set -euo pipefail
# shellcheck source=scripts/lib/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/lib/common.sh"

install_packages build run
build_targets shoal
echo "Built $BUILD_DIRECTORY/bin/shoal"
