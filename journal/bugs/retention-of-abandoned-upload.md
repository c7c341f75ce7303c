# An abandoned upload made retention delete runs

**Found by** independent testing of the storage fixes. The fix in retention-of-shared-files.md caused it.

**Symptom.** After a client was killed 40 MiB into an upload, a limit of 24 MiB deleted 3 of 4 runs that took 5 MiB.

**Cause.** A node's measured size includes uploads that belong to no run.

**Fix.** The leader subtracts the full size of each upload that the catalog does not know.

**Cost.** A node can exceed the limit by that size until the upload is submitted or collected.

**Test.** `RetentionTest.AnAbandonedUploadDisplacesNoRun`.
