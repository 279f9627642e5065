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
