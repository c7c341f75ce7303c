// The model has no result for this query.
// cause: prctl with option 3
#include <sys/prctl.h>

int main(void) { prctl(PR_GET_DUMPABLE); }
