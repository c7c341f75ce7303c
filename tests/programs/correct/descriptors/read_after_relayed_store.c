// A read cannot tear a write if a chain of relaxed stores shows that the write has returned.
// bound: 1
#define FIXED
#include "../../buggy/files/torn_read_after_relayed_store.c"
