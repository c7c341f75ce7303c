# `files = ["."]` worked only once

**Found by** independent testing of the clients.

**How it showed.** The second run exited with 2: "cannot open .heddle/storage/store/MANIFEST-000005".

**Cause.** The data directory was an input, and the server replaced its files during the submission.

**Fix.** An input directory omits any data directory below it.

**Test.** `test_input_directory_omits_a_data_directory`.
