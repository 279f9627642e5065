# The main job on 12,000 real mounts

## The question

One machine runs a few hundred mounts, and 20 machines had run 1,000. The costs that grow with the product of mounts and servers were only computed:
4.8 million connections, 90 clients for each proxy, and one poll of 133 sets for each `stat` of a busy directory. Only many machines can answer these:

1. Are 50,000 publishes a second served through 12,000 mounts, and at what latency and CPU time?
2. How long do growth, a killed leader, a power loss and a partition stall the job when each leader has 12,000 clients, 1% of them paused?
3. What happens when all mounts start together on one Python environment and one reference file, and when everything restarts at once?

A few machines check the scripts first, and 3,000 mounts look for the first bottleneck at a quarter of the cost.
