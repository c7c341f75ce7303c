# A bug's ID had the name of the checkout

**Found by** the second independent tester of the clients.

**How it showed.** A `queue.h` in the checkout's root, beside an external `queue.h`, gave one ID in `job-1/` and another in `job-2/`.

**Cause.** The ID had the directories that tell files of one name apart.

**Fix.** Nothing in a binary says which directory is the checkout: the compilation directory may be above, below or beside it. So the ID has
the directory only if the text does not identify the line, because the other file has the same line in an equal definition. A copy of an
external header in the root is still `new` and `unverified` in another checkout.

**Test.** `test_bug_stays_known_in_another_checkout`; `test_files_with_one_name_have_distinct_bugs` guards the other side.
