#!/bin/bash
# Runs the same workloads on ShoalFS and on other file systems, one after the other, and prints a table
# (docs/performance.md). Requires root. Each system runs in its own network and mount namespaces, under TMPDIR
# (default: /var/tmp), and is always stopped and deleted. SHOAL names an executable to use instead of building
# one, and BASELINE_SHOAL the executable of the system "baseline".
set -euo pipefail
# shellcheck source=scripts/lib/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/lib/common.sh"

readonly DEFAULT_SYSTEMS=(machine glusterfs glusterfs-strict moosefs cephfs shoalfs)
readonly OPTIONAL_SYSTEMS=(baseline local)
readonly PROGRAM_DIRECTORY=$REPOSITORY_ROOT/scripts/compare/programs
ALL_PROGRAMS=$("$PROGRAM_DIRECTORY/run.sh" list | paste --serial --delimiters ,)
readonly ALL_PROGRAMS
export PROGRAM_INPUT_DIRECTORY=$BUILD_DIRECTORY/program-inputs
readonly DEFAULT_PARAMETERS=(
  "groups=files,publish,serial,pipeline,stream,wide,patterns,library,growth" seconds=3 stream_mib=2048 drop_caches=1
  tree_directories=400 write_behind=0 "programs=$ALL_PROGRAMS")

exit_with_usage() {
  cat >&2 <<USAGE
error: invalid argument '$1'
usage: scripts/compare.sh [SYSTEM]... [PARAMETER=VALUE]...
Default systems: ${DEFAULT_SYSTEMS[*]}
Other systems: ${OPTIONAL_SYSTEMS[*]}
Defaults: ${DEFAULT_PARAMETERS[*]}
The parameter "programs" applies to groups=programs. write_behind=1 passes that mount option to shoalfs.
USAGE
  exit 2
}

# Installs without starting the packages' services: Debian's maintainer scripts ask policy-rc.d first.
install_systems() (
  local policy_path=/usr/sbin/policy-rc.d
  if [[ ! -e $policy_path ]]; then
    trap 'rm -f /usr/sbin/policy-rc.d' EXIT
    printf '#!/bin/sh\nexit 101\n' >"$policy_path"
    chmod +x "$policy_path"
  fi
  install_packages run "${systems[@]%-strict}" "${groups[@]}"
)

# Usage: is_program_list NAME,... Each program may occur once.
is_program_list() {
  [[ -z $(comm -23 <(tr , '\n' <<<"$1" | sort) <(tr , '\n' <<<"$ALL_PROGRAMS" | sort)) ]]
}

update_program_inputs() {
  local checksum_path=$PROGRAM_INPUT_DIRECTORY/checksum checksum
  checksum=$(cat "$PROGRAM_DIRECTORY"/* | cksum)
  [[ ! -e $checksum_path || $(<"$checksum_path") != "$checksum" ]] || return 0
  echo "Creating $PROGRAM_INPUT_DIRECTORY"
  "$PROGRAM_DIRECTORY/create-inputs.sh" "$PROGRAM_INPUT_DIRECTORY"
  echo "$checksum" >"$checksum_path"
}

# Usage: append_program_ratios RESULT_FILE... Divides the programs' times by their geometric mean over the runs of
# MooseFS. Omits the times of runs that failed.
append_program_ratios() {
  awk -F '\t' '
    FNR == 1 { system_name = $2 }
    sub(/ wall s$/, "", $1) && $2 ~ /^[0-9.]+$/ {
      paths[FILENAME]
      log_times[FILENAME, $1] = log($2)
      if (system_name == "moosefs") { log_sums[$1] += log($2); ++run_counts[$1] }
    }
    END {
      for (path in paths) {
        count = sum = 0
        for (program in run_counts) {
          if (!((path, program) in log_times)) continue
          log_ratio = log_times[path, program] - log_sums[program] / run_counts[program]
          sum += log_ratio
          if (++count == 1 || log_ratio > worst) { worst = log_ratio; worst_program = program }
        }
        if (count == 0) continue
        printf "programs compared with moosefs\t%d\n", count >>path
        printf "time / moosefs, geometric mean\t%.2f\n", exp(sum / count) >>path
        printf "time / moosefs, worst\t%.2f %s\n", exp(worst), worst_program >>path
      }
    }' "$@"
}

# Usage: print_table RESULT_FILE... Each file is a column, named by its first line, and has a figure on each line.
print_table() {
  awk -F '\t' '
    FNR == 1 { ++column_count }
    !($1 in is_listed) { is_listed[$1]; rows[++row_count] = $1 }
    { cells[$1, column_count] = $2 }
    END {
      for (row = 1; row <= row_count; ++row) {
        printf "%-34s", rows[row]
        for (column = 1; column <= column_count; ++column)
          printf " %16s", ((rows[row], column) in cells ? cells[rows[row], column] : "-")
        print ""
      }
    }' "$@"
}

systems=()
groups=() # Those that an argument names.
parameter_arguments=("${DEFAULT_PARAMETERS[@]}")
for argument in "$@"; do
  [[ $argument != groups=* ]] || IFS=, read -ra groups <<<"${argument#*=}"
  if [[ $argument =~ ^(groups=[a-z,]+|(seconds|stream_mib|tree_directories)=[1-9][0-9]{0,5}|(drop_caches|write_behind)=[01])$ ]]; then
    parameter_arguments+=("$argument")
  elif [[ $argument == programs=* ]] && is_program_list "${argument#*=}"; then
    parameter_arguments+=("$argument")
  elif [[ $argument =~ ^[a-z-]+$ && " ${DEFAULT_SYSTEMS[*]} ${OPTIONAL_SYSTEMS[*]} " == *" $argument "* ]]; then
    systems+=("$argument")
  else
    exit_with_usage "$argument"
  fi
done
((${#systems[@]} > 0)) || systems=("${DEFAULT_SYSTEMS[@]}")
((EUID == 0)) || exit_with_error "run as root: the namespaces and the other systems' daemons require it"
[[ " ${systems[*]} " != *" baseline "* || -x ${BASELINE_SHOAL:-} ]] ||
  exit_with_error "the system baseline requires BASELINE_SHOAL, the path of an executable"

install_systems >&2
if [[ -z ${SHOAL:-} ]]; then
  "$REPOSITORY_ROOT/scripts/build.sh" >&2
  SHOAL=$BUILD_DIRECTORY/bin/shoal
fi
export SHOAL
[[ " ${groups[*]} " != *" programs "* ]] || update_program_inputs >&2

result_directory=$(mktemp --directory)
trap 'rm -rf "$result_directory"' EXIT
result_paths=()
failed_systems=()
for system in "${systems[@]}"; do
  result_paths+=("$result_directory/${#result_paths[@]}")
  unshare --net --mount "$REPOSITORY_ROOT/scripts/compare/measure.sh" "$system" "${parameter_arguments[@]}" \
    >"${result_paths[-1]}" || failed_systems+=("$system")
done
append_program_ratios "${result_paths[@]}"
print_table "${result_paths[@]}"
((${#failed_systems[@]} == 0)) || exit_with_error "failed systems: ${failed_systems[*]}"
