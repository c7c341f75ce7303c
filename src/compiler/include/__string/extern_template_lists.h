// The members of std::string in these lists come from libc++.so, where the race detector does not
// see their accesses. With empty lists, they are instantiated in the program.
#include_next <__string/extern_template_lists.h>

#undef _LIBCPP_STRING_COMMON_EXTERN_TEMPLATE_LIST
#undef _LIBCPP_STRING_UNSTABLE_EXTERN_TEMPLATE_LIST
#undef _LIBCPP_STRING_V1_EXTERN_TEMPLATE_LIST
#define _LIBCPP_STRING_COMMON_EXTERN_TEMPLATE_LIST(...)
#define _LIBCPP_STRING_UNSTABLE_EXTERN_TEMPLATE_LIST(...)
#define _LIBCPP_STRING_V1_EXTERN_TEMPLATE_LIST(...)
