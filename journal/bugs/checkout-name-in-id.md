# A bug's ID had the name of the checkout

**Found by** independent testing of the clients.

**How it showed.** A `queue.h` in the checkout's root, beside an external `queue.h`, gave one ID in `job-1/` and another in `job-2/`.

**Cause.** The ID had the directories that tell files of one name apart.

**Fix.** Nothing in a binary says which directory is the checkout: the compilation directory may be above, below or beside it. So the ID has
the directory only if the text does not identify the line, because the other file has the same line in an equal definition.

That left a copy of an external header `new` in another checkout. Treating the directory that contains all compiled sources as the checkout would fail
once the external library has one. Instead, such a signature has a second hash with the directories of the file's other copies in place of its own.
Renaming one directory changes only one of the two hashes, and either makes the bug `known`. The printed ID still differs. One bug with lines
in both copies changes both hashes, and is `new` and `unverified`.

**Test.** `test_bug_stays_known_in_another_checkout`; `test_bug_in_a_copied_header_stays_known_in_another_checkout`;
`test_files_with_one_name_have_distinct_bugs` guards the other side.
