set(host_sources shadow/collector.cpp shadow/range_marks.cpp shadow/strided_marks.cpp
  shadow/touch_page.cpp support/block_heap.cpp support/system.cpp)
list(TRANSFORM host_sources PREPEND ${PROJECT_SOURCE_DIR}/src/runtime/host/)
heddle_add_unit_test(translator SOURCES ${host_sources}
  ../memoization/runtime_environment.cpp block_marks_test.cpp strided_marks_test.cpp
  LIBRARIES heddle_schedule)
target_compile_options(translator_test PRIVATE -march=x86-64-v3 -Wno-psabi)
# scripts/inject_defects.py links a second copy of this unit, which must not set up the runtime.
set_source_files_properties(block_marks_test.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
