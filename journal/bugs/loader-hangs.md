# A submission waited forever for a dynamic loader

**Found by** reading the [sandboxed submission](submission-outside-sandbox.md).

**Symptom.** An interpreter or audit library that never ends hung `run`.

**Cause.** Neither the read of its output nor the wait for its exit had a timeout.

**Fix.** All runs of the loader for one program share 60 s, after which it is killed. The time is counted in wait intervals, so a suspended command does not time out.

**Test.** `SharedLibrariesTest.ALoaderThatHangsIsKilledAtTheTimeout`.
