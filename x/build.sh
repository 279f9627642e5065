source x/lib.sh; source scripts/lib/common.sh; set +eu
install_packages build run sanitize; apt-get update -qq; apt-get install -yqq libgoogle-perftools-dev bolt-19 linux-perf >/dev/null
export PATH=$PATH:/usr/lib/llvm-19/bin
mk() { s=$SECONDS; cmake -S . -B $V/b-$1 -G Ninja -DSHOAL_BUILD_TESTS=OFF -DCMAKE_CXX_COMPILER_LAUNCHER= -DCMAKE_AR=/usr/bin/llvm-ar-19 -DCMAKE_RANLIB=/usr/bin/llvm-ranlib-19 "-DCMAKE_CXX_FLAGS=$2" >/dev/null && ninja -C $V/b-$1 -j34 shoal >$V/$1.log 2>&1 && cp $V/b-$1/bin/shoal $V/$1 || tail -5 $V/$1.log | cut -c1-200 >>$V/notes; echo "build $1 $((SECONDS-s))s link $(awk '$4=="bin/shoal"{print $2-$1}' $V/b-$1/.ninja_log)ms" >>$V/notes; }
link() { (cd $V/b-$1; bash -c "$(ninja -t commands shoal | tail -1 | sed "s#-o bin/shoal#-o $V/$2 $3#; $4")") 2>&1 | tail -3 | cut -c1-200 >>$V/notes; }
ST='s#libprotobuf.so#libprotobuf.a -lz#g; s#/usr[a-z0-9_/-]*libtcmalloc_minimal.so.4#-Wl,--whole-archive /usr/lib/x86_64-linux-gnu/libtcmalloc_minimal.a -Wl,--no-whole-archive#'
mk base ""; mk instr "-fprofile-generate"
(export LLVM_PROFILE_FILE=$V/raw/%p.profraw; run train $V/instr >>$V/notes)
llvm-profdata-19 merge --sparse -o $V/p.profdata $V/raw/*.profraw 2>&1 | tail -2 >>$V/notes
echo "raw $(find $V/raw -size +1k | wc -l) profile $(stat -c %s $V/p.profdata) xz $(xz <$V/p.profdata | wc -c)" >>$V/notes
hook() { perf record -q -N -B -e cpu-clock -g -F 3000 -o $V/m.data -t $(echo ${pids[@]} | tr ' ' ,) -- sleep 3.3 & q=$!; perf record -q -N -B -e cpu-clock -g -F 2000 -o $V/s.data -t $(echo $S | tr ' ' ,) -- sleep 3.3; wait $q; }
run perf $V/base hook >>$V/notes
for f in m s; do perf script -i $V/$f.data -G --no-demangle -F ip,sym,dso; done | awk '/\/v\/base/{c[$2]++} END{for(k in c)print c[k],k}' | sort -rn | cut -d' ' -f2 >$V/order.txt
echo "order $(wc -l <$V/order.txt)" >>$V/notes
(for f in m s; do perf report -i $V/$f.data --no-children -g none --stdio --sort dso 2>/dev/null | grep -v '^#' | grep . | head -7 | tr -s ' \n' ' '; echo; done >$V/dso
)&
link base static "" "$ST" & link base order "-Wl,--symbol-ordering-file=$V/order.txt -Wl,--no-warn-symbol-ordering" &
link base aligned "-Wl,-z,max-page-size=2097152 -no-pie" &
P="-fprofile-use=$V/p.profdata -Wno-backend-plugin -Wno-profile-instr-unprofiled -Wno-profile-instr-out-of-date"
mk pgo "$P"; mk all "$P -flto=thin"; link all all "" "$ST" & mk lto -flto=thin; mk noplt -fno-plt; wait; true
