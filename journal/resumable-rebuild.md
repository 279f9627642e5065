# A rebuild that resumes: a design, not built

## Problem

A rebuild copies one checkpoint, and then applies the log that follows it. For a set of 22 million files and 15 TB that takes 10 hours at the rate limit (computed).
On 10 million small files the copy took 253 s, and the set was healthy after 317 s.

- A restart of either server, or 10 s of silence, discards the copy.
- The checkpoint stops all freeing of space on the source, and the other members keep the whole log. A member that was absent or rebuilding for 13 minutes at
  500 publishes a second cost each of the others 4.5 GB, for 1.6 GB of files. At 1,500 a second a rebuild of 10 hours would cost 0.6 TB (computed).

## Options

| Option | Verdict |
|---|---|
| Keep the cursor and the checkpoint across attempts | It survives only a lost connection, and holds the space for longer |
| Copy from fresh snapshots, and replay the log over the mixed state | Wrong. Entries are commands that read the state, so they cannot apply to keys of a later index |
| Log the changed keys, as a move does | That log belongs to one source, grows for hours, and is lost with the source |
| **Copy without a checkpoint, then correct the copy against one** | Proposed |

## Design

Almost all bytes are blobs. A blob's record has the checksum of its content, so two servers can compare blobs without reading them.

1. **Copy.** Each batch comes from a new snapshot of any voter, which pins space for that batch only. The new generation stores the next key with each batch, in the same index write.
   Its packs are synced before the index is flushed. The superblock names it as partial, so a start keeps it. No log is retained, and no write is paced.
2. **Correct.** The source sends keys, small values and blob checksums in order. The destination merges that stream with its own index: it removes the other keys,
   and fetches only the blobs that differ. A pass reads 5 to 10 GB of index, and copies what changed during the previous pass.
3. **Finish.** Once a pass fetches little, or no less than the one before, the last pass runs against a checkpoint, with today's log retention and pacing.
   The key checksum then proves that the copy equals the checkpoint, and the installation is today's.

Only step 3 decides what is installed, and it assumes nothing about the partial state. An interruption, another source or a stale generation therefore cost time, never a wrong answer.
A member that fell behind the log could start at step 2 from its old state, but must then stop voting with that state, as `discard_state` arranges today.

With 10% of a set changed during the first copy, the second pass takes an hour and the third 6 minutes, plus the scans (computed).

## What it needs

- An installer that removes and replaces records. Today's only appends, and keeps no usage records for dead blobs.
- A partial generation in the superblock, with the group that it belongs to, which is a change of the disk format.
- Batches without content, and a request for blobs by key. Reading 16 blobs at a time would also speed up small files.
- Simulations that restart either side at every step, and a safety rule that skips step 3.
