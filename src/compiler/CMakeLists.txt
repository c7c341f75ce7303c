include(${PROJECT_SOURCE_DIR}/cmake/HeddleFlags.cmake)
configure_file(options.h.in options.h @ONLY)
foreach(file IN ITEMS gcc/instrument.specs gcc/heddle_builtins.h gcc/string.h clang/heddle_builtins.h)
  configure_file(${file} ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/heddle/${file} COPYONLY)
endforeach()

function(heddle_add_compiler_wrapper name variable default_compiler)
  add_executable(${name} compiler_wrapper.cpp)
  target_compile_definitions(${name} PRIVATE
    COMPILER_VARIABLE="${variable}" DEFAULT_COMPILER="${default_compiler}")
  target_include_directories(${name} PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
  target_link_libraries(${name} PRIVATE heddle_options)
  add_dependencies(${name} heddle_runtime)
endfunction()

heddle_add_compiler_wrapper(heddle-cc HEDDLE_CC gcc)
heddle_add_compiler_wrapper(heddle-c++ HEDDLE_CXX g++)
