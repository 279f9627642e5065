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

## Sharing objects between checkouts

With several checkouts on one machine, ccache hit 1.4% of 9,446 times. A build of all targets takes 58 core-minutes.

| Option | Result |
|---|---|
| `base_dir`, without `hash_dir` | No hits. CMake's wrapper of a precompiled header includes the project's headers by absolute path |
| Bind-mount each checkout at one path, in a private mount namespace | 836 of 836 hits, and `shoal` in 22 s on 4 cores. It needs root or user namespaces, and CTest's files and the tests' macros then name a path that exists only in that namespace |
| `base_dir`, `PWD=/proc/self/cwd`, and the precompiled headers named in angle brackets | No hits. The wrong guess was that ccache passes the shortened paths to the compiler. In depend mode it runs the original command, so a precompiled header still had 181 absolute paths. It also hashes the argument of `-Xclang -include` unchanged |
| The same, but `cmake/compile.sh` makes the arguments relative (chosen) | A new checkout builds all targets in 39 s on a loaded machine, without privileges |

Clang stores absolute paths in a precompiled header, and takes their prefix from `PWD` if that names the working directory. `/proc/self/cwd` does in every checkout.
The three test sources whose macros hold run-time paths are still compiled in each checkout.
