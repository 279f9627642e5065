# Narrow first or always wide

## Problem

A wide directory spreads its names over all sets, so listing or removing it visits every set. Pipelines make millions
of task directories with a few files each. A narrow directory lives on one set until it has 2,048 files, and is then
widened. Both forms are built: `--always-wide` selects the first.

## Measurements

[The scale figures](scale-figures-before-0.4.0.md) describe the setups. Latencies are medians of a client with one operation in flight,
in a task directory with four files.

**Many machines**, with a round trip of about 4 ms. 12 servers had 12 machines and 2 client machines; the figures are
medians of 8 such clusters. 400 servers had 100 machines and 17 client machines, and one run. Each client machine ran 256
sessions for `pipeline`, and 1,000 (12 servers) or 706 (400 servers) for `publish`.

| | 12, narrow first | 12, always wide | 400, narrow first | 400, always wide |
|---|---|---|---|---|
| `pipeline`, operations a second | 35,300 | 21,600 | 186,800 | 14,300 |
| `pipeline`, p99 | 56 ms | 86 ms | 90 ms | 3,859 ms |
| `publish`, files a second | 18,700 | 22,700 | 99,900 | 105,200 |
| List | 2.9 ms | 21.6 ms | 2.5 ms | 40.4 ms |
| `rmdir` | 18.7 ms | 35.7 ms | 17.3 ms | 39.3 ms |
| `mkdir` | 16.4 ms | 10.7 ms | 29.4 ms | 8.1 ms |

The `publish` runs at 12 servers lasted 12 s and 6 s, so they are not quite comparable. Narrow-first directories that
had been widened beforehand reached 22,100 in 12 s.

**One idle machine**, `scripts/scale.sh directory-layouts servers=N layout=L seconds=3`, one run each. At 400 servers
the single disk and the first handshakes between leaders limit both forms; the script has since gained a warm-up.

| | 12, narrow first | 12, always wide | 400, narrow first | 400, always wide |
|---|---|---|---|---|
| `pipeline`, operations a second | 56,200 | 29,900 | 7,200 | 2,000 |
| `publish`, files a second | 25,700 | 24,400 | 3,560 | 3,650 |
| List | 0.15 ms | 2.98 ms | 0.18 ms | 55 ms |
| `rmdir` | 1.6 ms | 3.8 ms | 2.2 ms | 33 ms |
| `mkdir` | 1.7 ms | 0.9 ms | 6.7 ms | 7.5 ms |

## Decision

Narrow first is the default. It runs `pipeline` 1.6 to 1.9 times as fast at 12 servers, and 13 times as fast at 400 on
many machines, where the always-wide form is slower than with 12 servers. Listing a small directory takes one request
at any size. Its `rmdir` took the same time at 12 and 400 servers on many machines, and 0.6 ms more on one.

What it costs:

- `mkdir` is slower in three of the four comparisons. Under a wide parent the new directory can live on the entry's
  set; under a narrow one, that would put a whole tree on one set. The 29 ms at 400 servers was not investigated.
- A directory that is hot from its creation loads one set until it has widened. With 4,000 publishes a second offered to
  each of 17 new directories on 34 sets, p99 was 2.4 to 5.2 s, against 151 ms once they were wide. Contention has since become a
  second trigger for widening (wide-directories.md).
- Bytes are less even on small volumes: 46% against 0.8% for the worst of 11 sets with 400,000 files.

Choose `--always-wide` for a volume with few, large and busy directories.
