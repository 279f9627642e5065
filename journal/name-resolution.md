# I/O during a DNS outage

Every connection attempt resolved its host. A mount has several channels to each server, and opens the ones for large files
late, on other threads. So a mount that served small files failed on its first large one, and reported that the set did not answer.

| Option | Verdict |
|---|---|
| Keep the last address in each link | Not enough: a new channel is a new link |
| Share the addresses, and use them when a lookup fails | Not enough: a silent name server holds a lookup for its whole timeout, and a follower that was never contacted has no address when it becomes the leader |
| Connect to the last address at once, and refresh in the background | Not built. Certificates prove a role and no host, so a link would stay on another server that has taken over the address |
| **Share the addresses, wait 50 ms for a lookup, and resolve every server when the layout names it** | Chosen |

The cost is one lookup for each server when a process starts, on two threads that no connection waits for. The addresses are
not stored: a process that starts during an outage, or a server that is added during one, needs the name service.

Six servers and a mount in private mount and network namespaces, with `request_timeout` at 10 s, at a load average of 22.
After one small file the names were withdrawn. One run each:

| | Write and sync 32 MiB | The same after killing a leader |
|---|---|---|
| 0.2.1, name server refuses | `ETIMEDOUT` | `ETIMEDOUT` |
| Now, name server refuses | 0.22 s | 0.35 s |
| Now, name server is silent | 0.45 s | 0.19 s |
