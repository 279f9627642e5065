#!/bin/bash
# Runs one scale experiment on a local cluster and prints each figure beside its target (docs/scale.md).
# Exits with 1 after an error, a wrong answer or a missed target. The cluster lives under TMPDIR (default:
# /var/tmp) and is always deleted. SHOAL names an executable to use instead of building one.
set -euo pipefail
# shellcheck source=scripts/lib/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/lib/common.sh"
# shellcheck source=scripts/lib/experiment.sh
source "$REPOSITORY_ROOT/scripts/lib/experiment.sh"

readonly EXPERIMENT_DIRECTORY=$REPOSITORY_ROOT/scripts/scale

print_usage() {
  echo "usage: scripts/scale.sh EXPERIMENT [PARAMETER=VALUE]..."
  local path
  for path in "$EXPERIMENT_DIRECTORY"/*.sh; do
    printf '\n%s\n' "$(basename "$path" .sh)"
    sed -n '2s/^# /  /p; s/^parameters=(\(.*\))$/  Defaults: \1/p' "$path" | tr -d '[]'
  done
}

if [[ ! -f $EXPERIMENT_DIRECTORY/${1:-}.sh ]]; then
  print_usage >&2
  exit 2
fi
# shellcheck source=/dev/null
source "$EXPERIMENT_DIRECTORY/$1.sh"
shift
for argument in "$@"; do
  [[ $argument =~ ^([a-z_]+)=([[:alnum:].-]+)$ && -v parameters[${BASH_REMATCH[1]}] ]] ||
    exit_with_error "invalid argument '$argument': expected PARAMETER=VALUE with one of: ${!parameters[*]}"
  parameters[${BASH_REMATCH[1]}]=${BASH_REMATCH[2]}
done

if [[ -z ${SHOAL:-} ]]; then
  "$REPOSITORY_ROOT/scripts/build.sh"
  SHOAL=$BUILD_DIRECTORY/bin/shoal
fi
create_work_directory
run_experiment
((missed_target_count == 0)) || exit_with_error "missed_target_count=$missed_target_count"
