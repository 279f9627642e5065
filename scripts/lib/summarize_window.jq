# Input: an array of the results of concurrent `shoal bench --json --histograms` runs.
# Output: their joint rate and latency over the progress intervals that end in ($start_time, $end_time].

def get_quantile($fraction):
  ((map(.[1]) | add) * $fraction) as $rank
  | first(foreach .[] as $bucket (0; . + $bucket[1]; select(. >= $rank) | $bucket[0]));

map(.start_unix_seconds as $origin
    | [.series[] | select($origin + .end_seconds | . > $start_time and . <= $end_time)]
    | select(length > 0))
| ([.[][].latency_histogram[]] | group_by(.[0]) | map([.[0][0], (map(.[1]) | add)])) as $histogram
| {operations_per_second: (map(map(.operations_per_second) | add / length) | add),
   p50_ms: ($histogram | get_quantile(0.5)),
   p99_ms: ($histogram | get_quantile(0.99)),
   p999_ms: ($histogram | get_quantile(0.999)),
   max_ms: ([.[][].max_ms] | max)}
