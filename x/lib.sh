export SHOAL_TEST_CLUSTER=1; V=/var/tmp/v; D=/var/tmp/b; C=$D/c; mkdir -p $V $D; X=$PWD/x
snap() { for p in "$@"; do cat /proc/$p/task/$p/stat; done | awk '{u+=$14;s+=$15} END{print u,s}'; }
run() { # label binary [hook]
local B=$2; pids=(); ms=(); rm -rf $C
timeout 30 $B cluster up $C --servers 12 >/dev/null 2>&1 || { echo "$1 no cluster"; return; }
S=$(pgrep -f "$C/")
for i in 0 1 2 3 4 5 6 7; do mkdir -p $D/m$i; $B mount --config $C/client.toml --foreground $D/m$i 2>/dev/null & pids+=($!); ms+=(--mount $D/m$i); done
for i in 0 1 2 3 4 5 6 7; do timeout 5 bash -c "until mountpoint -q $D/m$i; do sleep 0.05; done"; done
:>$D/err; timeout 40 $V/base bench mixed --large-file-size 4MiB --depth 5 --clients 128 "${ms[@]}" --duration 5 --json >$D/o.json 2>$D/err & b=$!
until grep -q " 1.0 s" $D/err || ! kill -0 $b; do sleep 0.05; done
a="$(snap ${pids[@]}) $(snap $S) $(awk 'NR==1{print $9}' /proc/stat)"; ${3:-sleep 3.5}; z="$(snap ${pids[@]}) $(snap $S) $(awk 'NR==1{print $9}' /proc/stat)"; wait $b
echo "$a $z $(jq -r '"\(.operations.publish.operations_per_second) \(.error_count+.wrong_answer_count)"' $D/o.json)" | awk -v l=$1 '{k=1e4/3.5/$11; printf "%s %d/s mount %d+%d srv %d+%d steal %d e%d\n",l,$11,($6-$1)*k,($7-$2)*k,($8-$3)*k,($9-$4)*k,($10-$5)/112,$12}'
[ $1 != train ] || for w in "mixed --large-file-size 4MiB --clients 128" ; do timeout 20 $B bench $w --config $C/client.toml --duration 2 >/dev/null 2>&1; done
kill ${pids[@]}; wait ${pids[@]}; [ $1 != train ] || { kill $S; sleep 2; }; $B cluster down $C >/dev/null 2>&1; rm -rf $C; }
