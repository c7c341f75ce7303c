include(${PROJECT_SOURCE_DIR}/cmake/HeddleFlags.cmake)
configure_file(options.h.in options.h @ONLY)
foreach(file IN ITEMS gcc/instrument.specs gcc/heddle_builtins.h clang/heddle_builtins.h)
  configure_file(${file} ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/heddle/${file} COPYONLY)
endforeach()

heddle_add_component(plugin_support
  SOURCES assembly_lexer.cpp assembly_rewriter.cpp vector_intrinsics.cpp)
set_target_properties(heddle_plugin_support PROPERTIES POSITION_INDEPENDENT_CODE ON)

# The compiler that loads a plugin defines its undefined symbols.
function(heddle_add_compiler_plugin compiler include_directory)
  set(name heddle_${compiler}_plugin)
  add_library(${name} MODULE ${ARGN})
  set_target_properties(${name} PROPERTIES
    PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/heddle/${compiler})
  target_include_directories(${name} SYSTEM PRIVATE ${include_directory})
  target_compile_options(${name} PRIVATE -fno-rtti)
  target_link_libraries(${name} PRIVATE heddle_plugin_support)
endfunction()

execute_process(COMMAND gcc -print-file-name=plugin
  OUTPUT_VARIABLE gcc_plugin_directory OUTPUT_STRIP_TRAILING_WHITESPACE)
heddle_add_compiler_plugin(gcc ${gcc_plugin_directory}/include
  gcc/plugin.cpp gcc/statement_checks.cpp)

execute_process(COMMAND llvm-config-14 --includedir COMMAND_ERROR_IS_FATAL ANY
  OUTPUT_VARIABLE llvm_include_directory OUTPUT_STRIP_TRAILING_WHITESPACE)
heddle_add_compiler_plugin(clang ${llvm_include_directory}
  clang/plugin.cpp clang/access_rewriter.cpp clang/instruction_checks.cpp)

function(heddle_add_compiler_wrapper name variable default_compiler)
  add_executable(${name} compiler_wrapper.cpp)
  target_compile_definitions(${name} PRIVATE
    COMPILER_VARIABLE="${variable}" DEFAULT_COMPILER="${default_compiler}")
  target_include_directories(${name} PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
  target_link_libraries(${name} PRIVATE heddle_options)
  add_dependencies(${name} heddle_gcc_plugin heddle_clang_plugin heddle_runtime)
endfunction()

heddle_add_compiler_wrapper(heddle-cc HEDDLE_CC gcc)
heddle_add_compiler_wrapper(heddle-c++ HEDDLE_CXX g++)

configure_file(libstdcxx/bits/c++config.h
  ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/heddle/libstdcxx/bits/c++config.h COPYONLY)
configure_file(include/heddle_sync_builtins.h
  ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/heddle/libstdcxx/heddle_sync_builtins.h COPYONLY)
