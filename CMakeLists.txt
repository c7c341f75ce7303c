cmake_minimum_required(VERSION 3.25)
project(Heddle VERSION 0.1.0 LANGUAGES C CXX ASM)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_FLAGS_RELEASE "-O2")
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)

include(cmake/Targets.cmake)
enable_testing()

file(GLOB component_lists CONFIGURE_DEPENDS
  proto/CMakeLists.txt packaging/CMakeLists.txt examples/CMakeLists.txt
  src/*/CMakeLists.txt src/*/*/CMakeLists.txt bench/CMakeLists.txt tests/*/CMakeLists.txt
  tests/unit/*/CMakeLists.txt)
foreach(component_list IN LISTS component_lists)
  cmake_path(GET component_list PARENT_PATH component_directory)
  add_subdirectory(${component_directory})
endforeach()

option(HEDDLE_BUILD_EXPERIMENTS "Build the design alternatives under experiments/" OFF)
if(HEDDLE_BUILD_EXPERIMENTS)
  add_subdirectory(experiments/distribution)
endif()
