# A full set refuses page faults in holes, not leases

## Problem

A full set refused the writable page lease of a file with large holes. That refused too much and too little.

- With an `O_RDWR` descriptor open, loads from read-only and private mappings raised `SIGBUS`, `sendfile` failed, and `MAP_POPULATE` did not return. An overwrite of stored data raised `SIGBUS` too. All five work on 69df01d7.
- A lease that preceded the filling, or a hole on another set than the inode's, lost its stores.

## Options

| Option | Result |
|---|---|
| Give readers pages without a writable lease | Reasoned: another mapping could store to them unnoticed, which loses coherence |
| Lease renewals report a shortage, and page faults then ask | Written, and dropped before it ran: only the inode's set answers |
| **A READ with a block of zeros in a sparse file asks that block's set** | Fixes both. One request for each file and set, at most once a second. None for a file without holes |
| Replicated reservations for each cached hole | Not built. Only this would save the stores to pages that were cached earlier |

After a refusal the mount reads the caller's mappings, and serves a caller that cannot store. Another process can then store to those pages, as it can to those cached earlier. `msync` reports that loss.

## Rebuilds

Two wrong guesses: a returning member did not lose stores, because its rebuild took 1 s, and neither did a paused one, because the source revokes an unused checkpoint.
Only a slow rebuild that makes progress did. A writeback now waits for garbage up to `request_timeout`, instead of 10 s.
Revoking that checkpoint was rejected: one mapping could then keep a set degraded for ever.

## Changed tests

| Test | Change | Why |
|---|---|---|
| `caches/full-set-loses-stores-to-holes.leased`, `caches/mapped-stores-exhaust-reserve` | They load all holes before the set fills, instead of one page | Otherwise their stores raise `SIGBUS`, and reach no writeback |
| `storage/full-set-refuses-renames` | Accepts `ENOSPC` after 500 renames. It also checks the listing and the unlinks | Its verdict is "no bug". The renames back to the short names [are repeated after `ENOSPC`](verdicts.md#changed-tests) |
