// A function whose operands a stub checks has one address.
#include <dlfcn.h>
#include <execinfo.h>

int main(void) { return dlsym(RTLD_DEFAULT, "backtrace") != (void*)backtrace; }
