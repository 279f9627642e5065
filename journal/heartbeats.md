# One heartbeat for a mount's open files, and other load that grew with the mounts

## Renewals

**Problem.** A mount renewed its watches and its handles at each set, so its requests grew with the sets.

With 100 open files on 12 sets, a real mount sent 132 requests in 10 s. It now sends 10 heartbeats, for which its proxy sends 120 relay requests.
Those carry all mounts of that proxy, so the gain for the servers needs several mounts for each set.

| Decision | Rejected on paper |
|---|---|
| A set refuses a relayed renewal while a recall of that mount is unanswered. The mount then renews directly, or its watches expire | Recalls that travel through the proxy need a second path for every kind of recall and its answer. Without either, a write waits for good behind a mount that only the proxy can reach, as `heartbeat-of-cut-off-holder` shows |
| After 0.3 s without an answer, the mount renews directly | Trying the next proxy first can cost another 0.3 s of the 0.95 s that a watch has left |
| A proxy holds a heartbeat for at most 0.1 s | Holding a first heartbeat until the next period would let its watches expire |
| About every third heartbeat names the open inodes | Counting a watch as a handle would miss handles without a logged watch. Naming them in each heartbeat would triple a leader's log of file uses |

**Cost.** A mount starts to look for a failed owner's successor up to 0.2 s later, or 0.3 s if its proxy has failed too.
A restarted member learns a mount's connection after up to 2 minutes instead of 10 s. If it leads before that, its first recall waits for the mount's next renewal.

## Idle connections

The caller closes a bulk or stream connection to a set after 1 to 2 minutes without a call. A leader pushes handle polls to the connection of a request for 45 s, so the timeout exceeds that.
The default connection stays, because recalls and failovers need it.

## One popular file

192 mounts start to read one file of 900 KiB, 2 ms apart. Each has already used the root. Requests of the file's set and of the median set, one run each:

| Sets | Proxies serve up to 256 KiB | Up to 1 MiB |
|--:|--:|--:|
| 4 | 492; 54 | 185; 112 |
| 12 | 498; 20 | 134; 36 |

Reads of content at that set fell from 410 to 40 on 12 sets. It still serves the readers that come before the file counts as shared, and each proxy once.
That is about 100 requests, so twice the median needs about 50 mounts for each set. A new mount also asks the root's home once for its attributes and once for its permissions.
A proxy admits a reply only once it has the content, because a fetch needs the owner's budget. Without a lease on content of over 16 KiB, it sends the client to the owner.
