add_executable(simulate EXCLUDE_FROM_ALL
  fault_injector.cpp ledger_history.cpp main.cpp promise_checkers.cpp
  run_history.cpp scenario.cpp workload.cpp)
target_compile_options(simulate PRIVATE -O1)
target_link_libraries(simulate PRIVATE heddle_simulated_cluster)
set_target_properties(simulate PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
add_dependencies(unit_tests simulate)
