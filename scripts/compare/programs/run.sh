#!/bin/bash
# The everyday programs of scripts/compare.sh (journal/specifications/benchmarking.md). Usage, in the directory under test:
#   run.sh list                  Prints the names of the programs.
#   run.sh prepare PROGRAM...    Copies their inputs from INPUT_DIRECTORY, which create-inputs.sh fills.
#   run.sh run PROGRAM           The timed part.
#   run.sh check PROGRAM         Reads the output of "run", and prints a text that is the same on every file system.
# shellcheck disable=SC2317 # The functions are called by computed names.
set -euo pipefail
export LC_ALL=C TZ=UTC PATH=/usr/bin:/bin OPENBLAS_NUM_THREADS=1
umask 022

readonly SCRIPT_DIRECTORY=${BASH_SOURCE[0]%/*} PROCESS_COUNT=8
# PROGRAM:INPUT,... No program changes an input that another one uses.
readonly PROGRAMS=(import:packages reference:reference seek:reference mmap:reference snakemake:workflow venv:
  hdf5:hdf5 zarr:zarr samtools:alignments sqlite:database untar:archive tar:tree clone:repository status:repository
  rsync: cp:tree make:sources grep:tree "ls:tree,packages" "du:tree,packages" "find:tree,packages" chmod: rm:)

# Usage: run_in_parallel FUNCTION ARGUMENT... Calls it once with each argument, and fails if any call does.
run_in_parallel() {
  local argument pid pids=()
  for argument in "${@:2}"; do
    "$1" "$argument" &
    pids+=($!)
  done
  for pid in "${pids[@]}"; do wait "$pid"; done
}

run_python() { python3 "$SCRIPT_DIRECTORY/programs.py" "$@"; }

run_python_processes() {
  seq "$PROCESS_COUNT" | xargs --max-procs 0 --max-args 1 python3 "$SCRIPT_DIRECTORY/programs.py" "$1"
}

# Prints the names, modes and content of the files under $1, except git's own.
describe_tree() (
  cd "$1"
  find . -name .git -prune -o -printf '%p %y %m\n' -type f -exec cksum {} + | sort
)

describe_tree_with_times() {
  describe_tree "$1"
  find "$1" -type f -printf '%P %Ts\n' | sort
}

run_import() { PYTHONPATH=$PWD/packages run_python_processes import_packages; }
run_reference() { run_python_processes read_reference; }
run_seek() { run_python read_records 0; }
run_mmap() { run_python_processes search_mapping; }

run_snakemake() { snakemake --directory workflow --snakefile workflow/Snakefile --cores "$PROCESS_COUNT" --scheduler greedy >&2; }
check_snakemake() { describe_tree workflow/results; }

run_venv() {
  python3 -m venv environment
  environment/bin/python -m pip list --disable-pip-version-check --no-cache-dir
}

run_hdf5() { run_python transform_hdf5; }
check_hdf5() { run_python describe_hdf5_output; }

run_zarr() { run_python transform_zarr; }
check_zarr() { run_python describe_zarr_output; }

run_samtools() {
  local index start
  for ((index = 0; index < 200; ++index)); do
    start=$((index * 7368787 % 9900000 + 1))
    samtools view alignments/reads.bam "chr1:$start-$((start + 5000))"
  done
}

run_sqlite() {
  local index
  for ((index = 0; index < 200; ++index)); do
    echo "UPDATE samples SET count = count + $index WHERE id = $((index * 7919 % 100000));"
    echo "SELECT sum(count) FROM samples WHERE id BETWEEN $((index * 400)) AND $((index * 400 + 999));"
  done | sqlite3 -bail database/samples.db
}
check_sqlite() {
  cat
  sqlite3 database/samples.db 'PRAGMA integrity_check; SELECT sum(id * count) FROM samples'
}

run_untar() { tar --extract --file archive/tree.tar --one-top-level=extracted; }
check_untar() { describe_tree_with_times extracted; }

run_tar() { tar --create --file created.tar tree; }
check_tar() {
  tar --compare --file "$PWD/created.tar" --directory "$INPUT_DIRECTORY"
  tar --list --file created.tar | sort
}

run_clone() { git clone --quiet repository cloned; }
check_clone() {
  git -C cloned fsck --no-progress
  describe_tree cloned
}

prepare_status() {
  git clone --quiet repository checkout
  echo changed | tee checkout/untracked >>checkout/asio/version.hpp
  sleep 1 # Git rereads the files that are as new as its index.
  git -C checkout status >/dev/null
}
run_status() { git -C checkout status --porcelain; }

run_rsync() { rsync --archive "$INPUT_DIRECTORY/tree/" synced; }
check_rsync() { describe_tree_with_times synced; }

run_cp() { cp --archive tree copied; }
check_cp() { describe_tree_with_times copied; }

run_make() { make --silent --directory sources --jobs "$PROCESS_COUNT"; }
check_make() {
  make --silent --directory sources --question
  sources/program
}

run_grep() { grep --recursive --count template tree; }

run_ls() { ls -lR --time-style=+%s tree packages; }
check_ls() { awk '/^-/ { print $1, $2, $5, $6, $7 }'; }

run_du() { du --all --bytes tree packages; }
# The size of a directory depends on the file system.
check_du() { awk '{ print $2, /\.(hpp|py)$/ ? $1 : "" }' | sort; }

run_find() { find tree packages -type f -mtime +365; }

prepare_chmod() { cp --archive "$INPUT_DIRECTORY/tree" restricted; }
run_chmod() { chmod --recursive go-rx restricted; }
check_chmod() { describe_tree restricted; }

prepare_rm() { cp --archive "$INPUT_DIRECTORY/tree" removed; }
run_rm() { rm -rf removed; }
check_rm() { [[ ! -e removed ]]; }

copy_input() { cp --archive "$INPUT_DIRECTORY/$1" .; }

prepare_program() {
  if declare -F "prepare_$1" >/dev/null; then "prepare_$1"; fi
}

list_inputs() {
  local program
  for program in "${PROGRAMS[@]}"; do
    if [[ " $* " == *" ${program%:*} "* ]]; then tr , '\n' <<<"${program#*:}"; fi
  done | sort --unique | sed '/^$/d'
}

case $1 in
  list) printf '%s\n' "${PROGRAMS[@]%:*}" ;;
  prepare)
    mapfile -t inputs < <(list_inputs "${@:2}")
    run_in_parallel copy_input "${inputs[@]}"
    run_in_parallel prepare_program "${@:2}"
    ;;
  run) "run_$2" ;;
  check) if declare -F "check_$2" >/dev/null; then "check_$2"; else sort; fi ;;
  *) exit 2 ;;
esac
