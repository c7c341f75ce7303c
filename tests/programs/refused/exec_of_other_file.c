// Only the program and its declared executables are loaded.
// cause: exec of an undeclared executable .*/bin/true at .*exec_of_other_file.c:5
#include <unistd.h>

int main(void) { return execl("/bin/true", "true", NULL); }
