# What the compiler plugins, the runtime and the scan at submission agree on.
find_package(zydis REQUIRED)

heddle_add_component(runtime_api SOURCES instruction_access.cpp)
target_link_libraries(heddle_runtime_api PRIVATE Zydis::Zydis)
set_target_properties(heddle_runtime_api PROPERTIES POSITION_INDEPENDENT_CODE ON)
