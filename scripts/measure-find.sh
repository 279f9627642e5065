#!/bin/bash
# Measures `shoal find` on a new local cluster of 12 servers: files a second, and CPU time for each file.
# Usage: scripts/measure-find.sh DIRECTORY.
set -euo pipefail

SHOAL=${SHOAL:-$(dirname "$0")/../build/bin/shoal}
FILE_COUNT=${FILE_COUNT:-1000000}
FILES_PER_DIRECTORY=${FILES_PER_DIRECTORY:-1000}
cluster=$1/measure-find
mkdir "$cluster"
trap '"$SHOAL" cluster down "$cluster" >/dev/null; rm -rf "$cluster"' EXIT

# Prints the CPU nanoseconds of the servers' event loops, and of all their threads.
read_server_cpu_ns() {
  local path pid
  for path in "$cluster"/servers/*/pid; do
    pid=$(<"$path")
    cat "/proc/$pid/task/$pid/stat" "/proc/$pid/stat"
  done | awk -v tick_ns=$((10 ** 9 / $(getconf CLK_TCK))) '{ sums[NR % 2] += ($14 + $15) * tick_ns }
    END { printf "%.0f %.0f", sums[1], sums[0] }'
}

# Usage: measure_search EXPECTED_MATCH_COUNT OPTION...
measure_search() {
  local start_cpu_ns match_count TIMEFORMAT='%R %U %S'
  start_cpu_ns=$(read_server_cpu_ns)
  { time "$SHOAL" find --quiet --config "$cluster/client.toml" shoal:/ "${@:2}" >"$cluster/matches"; } 2>"$cluster/times"
  echo "$(<"$cluster/times") $start_cpu_ns $(read_server_cpu_ns)" | awk -v options="${*:2}" -v count="$FILE_COUNT" '{
    printf "%s: %.0f files/s; CPU us for each file: command %.2f, servers %.2f, of which event loops %.2f\n",
      options, count / $1, ($2 + $3) * 1e6 / count, ($7 - $5) / 1e3 / count, ($6 - $4) / 1e3 / count }'
  match_count=$(wc -l <"$cluster/matches")
  ((match_count == $1)) || { echo "error: match_count=$match_count, expected $1" >&2 && exit 1; }
}

"$SHOAL" cluster up "$cluster" --servers 12 >/dev/null
"$SHOAL" bench create --config "$cluster/client.toml" --create-with-content --clients 1024 --file-size 128 --zipf 0 \
  --count "$FILE_COUNT" --directories $((FILE_COUNT / FILES_PER_DIRECTORY)) \
  --record "$cluster/record" --defer-verification >/dev/null 2>&1
sleep 5 # The creator's leases end.
for _ in 1 2 3; do
  measure_search 0 --older-than 90d
  measure_search "$FILE_COUNT" --max-size 128
done
