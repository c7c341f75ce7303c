# The wrappers add no warning

**Problem.** `heddle-cc -O2 -Wall -Werror` failed on canonical/raft with `-Warray-bounds`: GCC threaded the failing path of an index check into a later access.
A comparison of both compilers on small files showed two more sources. GCC's C front end replaces a `const` variable by its value only while optimizing,
and the plugin has bodies parsed as with `-O0`; that added ten warnings to a file of 19 lines. Clang warned about the macros of `heddle_builtins.h`.

| Option | Verdict |
|---|---|
| `-w` | `configure` probes flags and attributes with `-Werror`, and would get wrong answers. |
| `-Wno-` for each optimizer warning | The list differs in each version, and a pragma turns a warning on again. |
| Run the plain compiler for the diagnostics | Exact, but doubles the time, and must repeat standard input, dependency files and link steps. |
| **Inhibit all warnings after lowering, and the value-dependent ones after the first constant of optimized C** | Chosen. The front end's other warnings stay. |

**Open.** A `const` variable as a `case` label, which GCC accepts only while optimizing, does not compile. The parse as with `-O0` is what keeps GCC from merging the loads of two members.
