heddle_add_unit_test(shared_store SOURCES shared_store_test.cpp
  ${PROJECT_SOURCE_DIR}/src/runtime/host/machine/memo/shared_store.cpp
  ${PROJECT_SOURCE_DIR}/src/runtime/host/support/system.cpp)
