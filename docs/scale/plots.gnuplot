# Run `gnuplot plots.gnuplot` in this directory.
set terminal svg size 720,380 font "sans,13" background "white"
set grid linecolor "#dddddd" linetype 1
set key top left Left reverse

select_rate(series) = $1 == series ? $3 / 1000 : NaN
stats "throughput.tsv" using ($2 == 12 ? select_rate(1) : NaN) name "first" nooutput
stats "throughput.tsv" using ($2 == 12 ? select_rate(2) : NaN) name "second" nooutput
set output "throughput.svg"
set xlabel "Server machines"
set ylabel "Thousand publishes/s"
set xrange [0:110]
set yrange [0:280]
set xtics (12, 24, 48, 102)
plot "throughput.tsv" using 2:(select_rate(1)) title "6 threads on each client machine" pointtype 7 linecolor "#0072b2", \
     first_median * x / 12 title "Linear" linecolor "#0072b2" dashtype 2, \
     "throughput.tsv" using 2:(select_rate(2)) title "The connections of 102 machines" pointtype 4 linecolor "#d55e00", \
     second_median * x / 12 title "Linear" linecolor "#d55e00" dashtype 2

set terminal svg size 720,520 font "sans,13" background "white"
set output "growth.svg"
set multiplot layout 2,1
set lmargin 9
set xrange [-20:24]
set xtics auto
set arrow from 0, graph 0 to 0, graph 1 nohead dashtype 2
set arrow from 3, graph 0 to 3, graph 1 nohead dashtype 3
set style data lines
select(offered_rate, value) = $1 == offered_rate ? value : NaN

unset xlabel
set ylabel "Thousand operations/s"
set yrange [0:80]
set key bottom left
plot "growth.tsv" using 2:(select(34000, $3 / 1000)) title "34,000 offered" linewidth 2 linecolor "#0072b2", \
     "" using 2:(select(68000, $3 / 1000)) title "68,000 offered" linewidth 2 linecolor "#d55e00"

set xlabel "Seconds (0: servers added, 3: a leader killed)"
set ylabel "p99 of each second, ms"
set yrange [0:*]
unset key
plot "growth.tsv" using 2:(select(34000, $5)) linewidth 2 linecolor "#0072b2", \
     "" using 2:(select(68000, $5)) linewidth 2 linecolor "#d55e00"
unset multiplot
