# Build time

A cold build of `shoal` took 113 s on 32 cores (56 minutes of summed compile time), and any `.proto` edit rebuilt 538 of its 637 objects.
Each figure below is one run.

| Option | Summed compile time of `shoal` | `ping.cc` |
|---|--:|--:|
| No precompiled header | 56 min | 6.3 s |
| One with the standard library, Abseil, fmt, spdlog and `set_service.pb.h` | 35 min | 5.0 s |
| The same, and one each for `client`, `mount` and `server` with that module's central header (chosen) | 28 min, 58 s of wall time | 0.45 s |

The wrong guess was that parsing the generated messages dominates. `-ftime-trace` showed that after the first step, 2.4 of the 4.2 s of `ping.cc` were
class instantiations: the Abseil containers that are members of `SetLeader`'s parts. Only a precompiled header with the module's own headers saves those.
Its cost is that an edit of one of those headers rebuilds the whole module.

`protoc` now writes to a staging directory, and only changed outputs are copied. That gives each `.proto` file exact dependents without parsing its imports.
Nearly every module still depends on `namespace.proto` and `set_service.proto`.

ccache gives no hits between two checkouts, even with `base_dir` and without `hash_dir`: CMake's wrapper of a precompiled header has absolute paths.
It helps when switching commits in one checkout.
