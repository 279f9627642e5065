# shellcheck shell=bash
# An earlier build of ShoalFS. The current build still generates the loads on its mounts.

# shellcheck disable=SC2034
SHOAL=$BASELINE_SHOAL
# Up to release 0.2.1, `shoal bench --config` had only internal sessions.
# shellcheck disable=SC2034
has_output internal-sessions "$SHOAL" bench --help || session_options=()
# shellcheck source=scripts/compare/shoalfs.sh
source "$REPOSITORY_ROOT/scripts/compare/shoalfs.sh"
