#!/bin/bash
# The main job on 8 mounts and 12 servers, without growth, and the stages of its commits. Usage: DIRECTORY
shoal=${SHOAL:-$PWD/build/bin/shoal}
mkdir "$1/job" && cd "$1/job" || exit
"$shoal" cluster up c --servers 12 >/dev/null
for index in {0..7}; do
  mkdir "m$index"
  "$shoal" mount --config c/client.toml --metrics-address "127.0.0.1:$((29310 + index))" ${MOUNT_OPTIONS:-} "m$index" 2>/dev/null
done
if [[ -n ${LIBRARY:-} ]]; then
  "$shoal" bench publish --config c/client.toml --internal-sessions --clients "$LIBRARY" --threads 8 --directories 1 --temporary-names suffix --duration 6 --json >result.json 2>log
else
  "$shoal" bench mixed --large-file-size 4MiB --clients 128 --depth 5 --mount=m{0..7} --duration 6 --json >result.json 2>log
fi
echo -n "job: rate=$(jq '(.operations.publish // .).operations_per_second | round' result.json) p50=$(jq '.p50_ms * 10 | round / 10' result.json) "
echo -n "cpu=$(for pid in $(cat c/servers/*/pid); do cat /proc/$pid/stat; done | awk '{ t += $14 + $15 } END { print t / 100 }')s "
cat c/servers/*/log | awk '/^TRACE/ { n++; for (i = 2; i <= 5; i++) s[i] += $i } END { printf "wait,sync,follower,apply=%.0f,%.0f,%.0f,%.0f ", s[2]/n, s[3]/n, s[4]/n, s[5]/n }'
curl -s --noproxy '*' http://127.0.0.1:29310/metrics | awk '/request_duration_seconds_(sum|count).*"(rename|mknod|create|fsync|write)"/ { split($1, p, "\""); if ($1 ~ /_sum/) s[p[2]] = $2; else c[p[2]] = $2 } END { for (k in c) if (c[k] > 100) printf "%s=%.0f ", k, 1e6 * s[k] / c[k]; print "" }'
for index in {0..7}; do fusermount3 -u "m$index"; done
"$shoal" cluster down c >/dev/null
cd .. && rm -rf --one-file-system job
