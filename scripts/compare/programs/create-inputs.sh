#!/bin/bash
# Usage: create-inputs.sh DIRECTORY. Replaces it with the inputs of run.sh, and each program's expected result.
set -euo pipefail
export LC_ALL=C PATH=/usr/bin:/bin
umask 022
SCRIPT_DIRECTORY=$(dirname "$(realpath "${BASH_SOURCE[0]}")")
readonly SCRIPT_DIRECTORY SAMPLE_COUNT=100 MODULE_COUNT=200

# python3-scipy is only unpacked: it depends on a Boost version that conflicts with the build's.
create_packages() {
  apt-get -qq download python3-scipy
  dpkg-deb --extract python3-scipy_*.deb unpacked
  cp --recursive --dereference --preserve=timestamps /usr/lib/python3/dist-packages/{numpy,pandas} \
    unpacked/usr/lib/python3/dist-packages/scipy packages
  rm -r python3-scipy_*.deb unpacked
  find packages -name tests -prune -exec rm -r {} +
  python3 -m compileall -qq -j 4 packages
  find packages -name '*.pyc' -exec touch --date 2020-01-01 {} + # The result of "find -mtime" must not change.
}

create_tree() {
  cp --archive /usr/include/boost/{asio,spirit} tree
  tar --create --file archive/tree.tar tree
  git init --quiet --bare --initial-branch main repository
  local git=(git --git-dir repository --work-tree tree -c user.name=Example -c user.email=example@example.org)
  "${git[@]}" add --all
  "${git[@]}" commit --quiet --message 'Add the tree'
  "${git[@]}" gc --quiet
}

create_data_files() {
  python3 "$SCRIPT_DIRECTORY/programs.py" create_inputs
  python3 "$SCRIPT_DIRECTORY/programs.py" print_alignments | samtools view --bam --output alignments/reads.bam
  samtools index alignments/reads.bam
  sqlite3 database/samples.db "CREATE TABLE samples (id INTEGER PRIMARY KEY, count INTEGER, name TEXT);
    INSERT INTO samples SELECT value, value % 97, printf('%0100d', value) FROM generate_series(0, 99999)"
}

create_workflow() {
  local index
  cp "$SCRIPT_DIRECTORY/Snakefile" workflow
  for ((index = 0; index < SAMPLE_COUNT; ++index)); do seq "$index" 3 5000 >"workflow/samples/$index.txt"; done
}

# Each module includes ten of the headers.
create_sources() (
  cd sources
  local index offset
  for ((index = 0; index < MODULE_COUNT; ++index)); do
    printf '#include <stdlib.h>\nint get_value_%d(void);\n' "$index" >"include/module_$index.h"
    for offset in {0..9}; do echo "#include <module_$(((index + 7 * offset) % MODULE_COUNT)).h>"; done >"module_$index.c"
    echo "int get_value_$index(void) { return $index; }" >>"module_$index.c"
  done
  {
    echo '#include <stdio.h>'
    seq --format '#include <module_%g.h>' 0 $((MODULE_COUNT - 1))
    printf '%s\n' 'int main(void) { printf("%d\n", 0'
    seq --format '+ get_value_%g()' 0 $((MODULE_COUNT - 1))
    echo '); }'
  } >program.c
  cat >Makefile <<'MAKEFILE'
CC = gcc
CFLAGS = -O1 -Iinclude -MMD
program: $(patsubst %.c,%.o,$(wildcard *.c))
-include $(wildcard *.d)
MAKEFILE
)

create_expected_results() (
  local program programs
  export INPUT_DIRECTORY=$PWD HOME=$PWD/scratch
  mapfile -t programs < <("$SCRIPT_DIRECTORY/run.sh" list)
  cd scratch
  "$SCRIPT_DIRECTORY/run.sh" prepare "${programs[@]}"
  for program in "${programs[@]}"; do
    "$SCRIPT_DIRECTORY/run.sh" run "$program" >output 2>log || { cat log >&2 && exit 1; }
    "$SCRIPT_DIRECTORY/run.sh" check "$program" <output >"../expected/$program"
  done
)

rm -rf "$1"
mkdir -p "$1"
cd "$1"
mkdir -p packages tree archive reference hdf5 zarr alignments database workflow/samples sources/include expected scratch
create_packages
create_tree
create_data_files
create_workflow
create_sources
create_expected_results
rm -rf scratch
