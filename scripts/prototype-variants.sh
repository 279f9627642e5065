#!/bin/bash
# Times everyday programs and the main job's mix with each setting of the mount's X_ variables.
S=$PWD/build/bin/shoal I=$PWD/build/program-inputs D=/var/tmp/variants$$ P=labs/genomics/users/analyst/projects/study
export SHOAL_TEST_CLUSTER=1
mkdir -p $D/m{0..7} && cp -a scripts/compare/programs $D/programs && cd $D || exit
K="--config $D/c/client.toml"
$S cluster up c --servers 12 >/dev/null
$S mount $K m0 && mkdir -p m0/$P && chown nobody:nogroup m0/$P && umount m0
for input in tree packages; do cp -a $I/$input .; chown -R nobody:nogroup $input; $S cp -q $K $input shoal:/$P/$input; done
sleep 2
time_program() {
  env $2 $S mount $K --allow-other m0
  local start=$(date +%s%3N)
  timeout 40 setpriv --reuid nobody --regid nogroup --clear-groups env -i --chdir m0/$P $D/programs/run.sh run $1 >output 2>errors
  echo -n "$1 $2 rc=$? $(($(date +%s%3N) - start))ms "
  programs/run.sh check $1 <output | cmp -s - $I/expected/$1 && echo ok || echo differs
  umount m0
  sleep 1
}
time_program ls WARMUP=1
for variant in X_ENTRIES=1 X=0 X_WALKS=8 X_WALKS=32; do time_program ls $variant; done
for variant in X_FLUSH=1 X=0 X_REPLIES=2 "X_REPLIES=1 X_SPIN=100" X_SPIN=100; do time_program import "$variant"; done
$S cluster down c >/dev/null
for variant in "X_ENTRIES=1" X=0 X_BATCH=32 X_REPLIES=6 "X_WRITERS=1 X_SPIN=150" X_SOCKETS=1 X_WALKS=48; do
  rm -rf c && $S cluster up c --servers 12 >/dev/null
  for mount in m?; do env $variant $S mount $K $mount; done
  echo -n "job $variant "
  timeout 40 $S bench mixed --mount=m{0..7} --large-file-size 4MiB --depth 5 --clients 128 --duration 4 --json 2>errors |
    jq -c '[.operations.publish.operations_per_second, .machine_cpu_us_per_operation, .error_count, .wrong_answer_count] | map(. // 0 | round)'
  umount m?
  $S cluster down c >/dev/null
done
rm -rf $D
echo "t=$SECONDS"
