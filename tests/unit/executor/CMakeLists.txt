add_executable(scripted_runtime EXCLUDE_FROM_ALL scripted_runtime.cpp)
target_compile_options(scripted_runtime PRIVATE -O0)
target_link_libraries(scripted_runtime PRIVATE heddle_options)
set_target_properties(scripted_runtime PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

heddle_add_unit_test(executor SOURCES executor_test.cpp shared_cache_lane_test.cpp
  LIBRARIES heddle_executor heddle_explorer)
target_compile_definitions(executor_test PRIVATE RUNTIME_PATH="$<TARGET_FILE:scripted_runtime>")
add_dependencies(executor_test scripted_runtime)
heddle_add_unit_test(file_verifier SOURCES file_verifier_test.cpp LIBRARIES heddle_executor)
