# Baselines

When 2 of 50 programs had changed, all 50 ran again, and nothing said which bugs were new. The options were compared on paper.

## Reusing results

A chunk names its run and its program index, and its ID is the hash of those bytes.

| Option | Assessment |
|---|---|
| The new run references the old run's chunks | No copy. But deletion, retention, repair and the late-chunk audit all work per run, and would have to follow a chain that grows by one run each night. |
| Chunks belong to a program identity, not to a run | The cleanest model, but a new chunk and store format, and two runs of one program would change each other's reports. |
| The client downloads, rewrites and uploads the chunks | No server change, but a night of 500M schedules is about 6 GB down and 18 GB up. |
| Each storage node rewrites the headers locally, on request | Chosen. Only IDs cross the network, and the copies are validated like any chunk. |

The copy precedes the submission, like the upload of the programs. The coordinators therefore know nothing of baselines. If the
baseline is deleted halfway, the verifier finds gaps and workers fill them. The price is disk space: that of a fresh run.

## Bug IDs

| Ingredient | Assessment |
|---|---|
| The line relative to the function's start | Fails as soon as a line is inserted in the function. |
| File and function, plus the asserted expression or the global variable | The first design. Two races on one variable, two lambdas and two checks of a test case collided, so a new bug was called known. |
| The line's rank among the function's lines with code | Fails when a statement is inserted, and depends on the optimizer. |
| The text of a framework's message | Needs a parser per framework to remove the values, and does nothing for races. |
| Source text, read at submission | The sources may be absent or newer than the binary. |
| Source text, hashed by the compiler plugins | Added to the first design. It costs five bytes per line, and a record stays a function of the stored program. |

Bugs are grouped by kind and location, so an ID alone could not separate two of them in one run. Adding the signature to that key would have changed the
groups of stored runs. The location instead names the callers of a wait, and the directories of files that share a name.

The first rule for "fixed" asked only for coverage. A program that now crashes in its first line is complete with one schedule, and
would have had all its bugs fixed. So would one that gained a suppression. Both are now `unverified`.
