#!/bin/bash
# Runs a compiler command under ccache without the checkout's path, so that all checkouts share their objects
# (journal/build-time.md). Ninja starts it in the build directory.
# Usage: compile.sh SOURCE_DIRECTORY BUILD_DIRECTORY COMPILER ARGUMENT...
set -euo pipefail

source_directory=$1 build_directory=$2
relative_source_directory=$(realpath --relative-to=. "$source_directory")
arguments=() previous_argument='' dependency_file=''
for argument in "${@:3}"; do
  # A path in a macro is opened at run time, from another working directory.
  if [[ $argument != -D* ]]; then
    argument=${argument/"$build_directory/"/}
    argument=${argument/"$source_directory/"/"$relative_source_directory/"}
  fi
  [[ $previous_argument != -MF ]] || dependency_file=$argument
  arguments+=("$argument")
  previous_argument=$argument
done

# Clang makes the paths in precompiled headers and debug information absolute by prefixing PWD.
# ccache caches the users of a precompiled header only with this sloppiness.
env PWD=/proc/self/cwd CCACHE_SLOPPINESS=pch_defines,time_macros CCACHE_DEPEND=1 ccache "${arguments[@]}"
# Ninja would shorten /proc/self/cwd/.. to /proc/self.
[[ -z $dependency_file ]] || sed --in-place 's#/proc/self/cwd/##g' "$dependency_file"
