# Functions that declare Heddle's own targets with the common options.

find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(GTest REQUIRED)
find_package(fmt REQUIRED)

add_library(heddle_options INTERFACE)
target_include_directories(heddle_options INTERFACE ${PROJECT_SOURCE_DIR}/src)
# -Wrestrict has false positives on std::string concatenation in GCC 12 (GCC bug 105329).
target_compile_options(heddle_options INTERFACE
  $<$<COMPILE_LANGUAGE:CXX>:-Wall -Wextra -Werror -Wno-missing-field-initializers>
  $<$<COMPILE_LANG_AND_ID:CXX,GNU>:-Wno-restrict>)

# Most of the compile time is in the headers that the files of a target share.
set(CMAKE_UNITY_BUILD_BATCH_SIZE 0)

add_custom_target(unit_tests)

# heddle_add_component(NAME SOURCES ... [LIBRARIES ...]) declares the static library heddle_NAME.
function(heddle_add_component name)
  cmake_parse_arguments(PARSE_ARGV 1 argument "" "" "SOURCES;LIBRARIES")
  add_library(heddle_${name} STATIC ${argument_SOURCES})
  target_link_libraries(heddle_${name} PUBLIC heddle_options ${argument_LIBRARIES})
  set_target_properties(heddle_${name} PROPERTIES UNITY_BUILD ON)
endfunction()

# heddle_add_unit_test(NAME SOURCES ... [LIBRARIES ...]) declares the GoogleTest binary NAME_test,
# which the target unit_tests builds.
function(heddle_add_unit_test name)
  cmake_parse_arguments(PARSE_ARGV 1 argument "" "" "SOURCES;LIBRARIES")
  add_executable(${name}_test EXCLUDE_FROM_ALL ${argument_SOURCES})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_options(${name}_test PRIVATE -O0)
  target_link_libraries(${name}_test PRIVATE heddle_unit_test_main ${argument_LIBRARIES})
  set_target_properties(${name}_test PROPERTIES
    UNITY_BUILD ON RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  add_dependencies(unit_tests ${name}_test)
  add_test(NAME ${name} COMMAND ${name}_test)
endfunction()
