# Widening, removing and listing wide directories

These choices were made on paper and then checked in the simulator. directory-layouts.md has the measurements of narrow
against wide.

## Widening: freeze and roll forward, or stage and abort

Staging copies entries while the directory keeps changing, and aborts an attempt that stalls. It needs versioned staged
entries, a change log, and garbage collection of aborted attempts that follows slot moves. At 2,048 entries the whole
copy is one round of small requests, so we freeze first and never abort. No staged entry can then become stale.

The cost is availability: a set that fails during the freeze blocks the directory's mutations until it is back. The home
therefore first checks that every set answers, and stays narrow otherwise, up to 32,768 entries.

One race remains: a delayed copy could bring back an entry that was removed after the widening. Each set pulls its share
itself, and installs it only if it has not attached to the directory, detached or acquired slots since it asked. That is
the fence that attaching needs anyway.

## Attachments

An attachment that lists its slots would hold up to 100 intervals for each directory and set. Instead, acquiring any slot
invalidates all of a set's attachments, and they are fetched again on demand. Detach times are kept in 4,093 buckets, so
a removed directory leaves no record; a collision only repeats an attach.

`rmdir` takes no lock on the other sets. It holds an intent at the home, which blocks attaching, and detaches the others.
An aborted `rmdir` then needs no cleanup, and no intent spans slots that could move apart.

## Listings

Keeping every removed entry for some minutes costs two more index writes for each publish, almost always for nothing. A
pin makes sets keep them only while a listing is open. It costs a log entry on each set for each listing.

Entries are ordered by hash and slots are the hash's top bits, so the client needs no merge. It reads a window of slots
from their owners and sizes the next window from the density that it saw.
