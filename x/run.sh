source x/lib.sh
mkdir -p $V/h; mountpoint -q $V/h || { mount -t tmpfs -o huge=always none $V/h; cp $V/aligned $V/h/huge; }
n=$(cat $V/n 2>/dev/null || echo 0); echo $((n+1)) >$V/n
L="base pgo static all order lto h/huge noplt"; [ $n != 1 ] || L=$(printf '%s\n' $L | tac)
for v in $L; do [ ! -x $V/$v ] || run $v $V/$v; done 2>/dev/null
