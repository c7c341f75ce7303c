include(${PROJECT_SOURCE_DIR}/cmake/HeddleFlags.cmake)
configure_file(options.h.in options.h @ONLY)
foreach(file IN ITEMS gcc/instrument.specs gcc/heddle_builtins.h gcc/string.h clang/heddle_builtins.h)
  configure_file(${file} ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/heddle/${file} COPYONLY)
endforeach()

execute_process(COMMAND gcc -print-file-name=plugin
  OUTPUT_VARIABLE gcc_plugin_directory OUTPUT_STRIP_TRAILING_WHITESPACE)
add_library(heddle_gcc_plugin MODULE gcc/structure_copy_plugin.cpp)
set_target_properties(heddle_gcc_plugin PROPERTIES
  PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/heddle/gcc)
target_include_directories(heddle_gcc_plugin SYSTEM PRIVATE ${gcc_plugin_directory}/include)
target_compile_options(heddle_gcc_plugin PRIVATE -fno-rtti)
target_link_libraries(heddle_gcc_plugin PRIVATE heddle_options)

function(heddle_add_compiler_wrapper name variable default_compiler)
  add_executable(${name} compiler_wrapper.cpp)
  target_compile_definitions(${name} PRIVATE
    COMPILER_VARIABLE="${variable}" DEFAULT_COMPILER="${default_compiler}")
  target_include_directories(${name} PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
  target_link_libraries(${name} PRIVATE heddle_options)
  add_dependencies(${name} heddle_gcc_plugin heddle_runtime)
endfunction()

heddle_add_compiler_wrapper(heddle-cc HEDDLE_CC gcc)
heddle_add_compiler_wrapper(heddle-c++ HEDDLE_CXX g++)

configure_file(libstdcxx/bits/c++config.h
  ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/heddle/libstdcxx/bits/c++config.h COPYONLY)
