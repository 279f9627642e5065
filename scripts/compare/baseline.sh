# shellcheck shell=bash
# An earlier build of ShoalFS. The current build still generates the loads on its mounts.

# shellcheck disable=SC2034
SHOAL=$BASELINE_SHOAL
# shellcheck source=scripts/compare/shoalfs.sh
source "$REPOSITORY_ROOT/scripts/compare/shoalfs.sh"
