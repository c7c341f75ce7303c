# The axiomatic checker against herd7

The litmus tests trust `tests/semantics/axiomatic_model.py`, which was written from the definitions of C++20, RC11 and x86.
At e45a8698, its RC11 model was compared with `rc11.cat` of herd7 7.56.3, changed only to use C++20's release sequences.
On the 80 classic programs and 77 random ones with at most three writes per object, both gave the same 1,299 sets of values
and found a race in the same 25 programs. Only the x86 model has changed since.
