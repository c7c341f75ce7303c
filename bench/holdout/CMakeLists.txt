# The target holdout builds the programs of holdout.toml into build/bench/holdout.
include(${PROJECT_SOURCE_DIR}/cmake/Workload.cmake)

add_custom_target(holdout)
foreach(source IN ITEMS fourier_transform_test.cpp graph_query_test.c inverted_index_test.cpp
                        order_book_test.cpp thread_pool_test.cpp)
  cmake_path(GET source STEM name)
  heddle_add_instrumented_program(holdout ${name} ${source})
  heddle_add_native_program(holdout ${name} ${source})
endforeach()
