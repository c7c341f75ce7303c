# Parts of the comparison with the kernel are skipped on older kernels

- **Found by:** the review of the tests.
- **Symptom:** Before Linux 7.3, tests/semantics/test_kernel_model.py skips four seeds and the comparison of holes, mappings and socket buffers.
- **Cause:** The expected results come from the machine's kernel, and these differ between versions.
- **State:** Open, and not attempted. Stored transcripts of Linux 7.3 would serve on any kernel. No verdict is wrong, so there is no expected failure.
