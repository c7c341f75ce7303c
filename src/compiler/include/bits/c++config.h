// Before C++20, the members of std::string come from libstdc++.so, where the race detector does not
// see their accesses. The value -1 instantiates them in the program, as C++20 does.
#include_next <bits/c++config.h>

#undef _GLIBCXX_EXTERN_TEMPLATE
#define _GLIBCXX_EXTERN_TEMPLATE -1
