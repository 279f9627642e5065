# Compiler

The servers and the client are written as coroutines. Debian 12's g++ 12.2 has known miscompilations of temporaries and
lambdas inside `co_await` expressions, and of `co_await` in conditions, and does not make symmetric transfer a tail call
without optimization. We did not reproduce them.

| Option | Cost |
|---|---|
| g++ 12, avoiding those constructs | A rule that no tool checks; a mistake is a double destruction |
| Callbacks instead of coroutines | Each operation is spread over many functions |
| Clang 19 from Debian 12, with libstdc++ 12 (chosen) | One more package. It also provides the linter, the formatter and libFuzzer, with one parser |

One incompatibility turned up: `std::stable_sort` of libstdc++ 12 triggers a deprecation warning under Clang 19.
