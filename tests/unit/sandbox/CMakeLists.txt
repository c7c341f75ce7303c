add_executable(sandbox_probe EXCLUDE_FROM_ALL sandbox_probe.c)
set_target_properties(sandbox_probe PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

heddle_add_unit_test(sandbox SOURCES sandbox_test.cpp LIBRARIES heddle_sandbox)
target_compile_definitions(sandbox_test PRIVATE PROBE_PATH="$<TARGET_FILE:sandbox_probe>")
add_dependencies(sandbox_test sandbox_probe)
