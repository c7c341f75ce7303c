# Exec by ordinary writes

**Choice.** `execve` is guest code. It writes back the memory that the loader had left, and jumps to `_dl_start_user` with a new stack.
Another executable is preloaded as a library without effects, and its `exec` also writes a list of words.

## Problem

Six cases of LevelDB, and GoogleTest's threadsafe death tests, execute the test's own file. Tests of replicas start another one. [All processes share one address space](processes.md),
and the translator takes code and relocated constants to be the same for all of them.

## The own executable

| Option | Verdict |
|---|---|
| A real `exec` | There is no real child. |
| The host resets the process's pages | Each executor, and the undo log, would need a new operation. Not built. |
| **The guest writes them** | Chosen. The writes are per process already, and a segment like any other. |

The guest compares each word first, so an unchanged page does not become one that a switch must copy.
Saving the start image costs 0.20 to 0.21 ms of a start of 13 to 15 ms for LevelDB's `env_posix_test`, once per process and not per schedule. A program that imports no such function pays 0.01 ms (six starts of each).

`posix_spawn` is replaced, since glibc's child reports its error through its parent's memory. For the same reason, a child of `vfork` that exits without `exec` is refused.

**A bug that it found.** The second `exec` of a schedule ran the runtime's constructor again. The loader's first block lies before the first library, and a `fork` had not copied it.
So the `exit` of any child cleared `l_init_called` in its parent too.

## Another executable

| Option | Verdict |
|---|---|
| A second loader and libc, as with `dlmopen` | The runtime is bound to one libc. Not built. |
| The wrappers avoid copy relocations and local-exec TLS | It would change the code of every program, and prebuilt archives have both. Not built. |
| **Preload it, and rebind at `exec`** | Chosen. |

What differs between a library and a main executable:

| Difference | Handling |
|---|---|
| Its symbols come first, and it has copies of `stdout`, `std::cout` and `optarg` | The host copies those at the start. An `exec` patches the relocations of all other objects, and unbinds the first executable's `operator new`. |
| The loader runs its constructors and destructors last and first | An `exec` points the main executable's dynamic entries at its arrays. Libraries that only one side needs get a size of 0 on the other. |
| Its thread-local variables are right below the thread pointer | Each new thread's block is overwritten. The first attempt failed, because glibc puts small blocks of libraries into alignment gaps; the segments are now padded. |

Only the patched pages stop being constant, and only in a program that declares such an executable.

## Not modelled

`exec` while other threads run is refused; `Service::kEndProcess` has most of what it needs. Leaks are not checked after an `exec`, since the old blocks stay allocated.
A library that needs a symbol from a declared executable fails to load.
