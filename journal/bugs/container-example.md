# The `docker run` example could not find the runtime

**Found by** the review of the manual.

**Cause.** A test names the runtime by the directory in which it was built, and the image lacks that. The project's test set `LD_LIBRARY_PATH`, but the image did not.

**Fix.** The Containerfile sets it too, so tests/installation/test_containers.py now has the image's environment.

**Not done.** The image and the Kubernetes example have still never run, for lack of a container engine. The manual says so.
