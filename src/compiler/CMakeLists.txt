include(${PROJECT_SOURCE_DIR}/cmake/HeddleFlags.cmake)
configure_file(wrapper/options.h.in options.h @ONLY)

# Copies the files that match the remaining arguments, relative to `root`, to lib/heddle/`directory`.
function(heddle_add_support_files target root directory)
  list(TRANSFORM ARGN PREPEND ${root}/ OUTPUT_VARIABLE patterns)
  file(GLOB_RECURSE files CONFIGURE_DEPENDS RELATIVE ${root} ${patterns})
  foreach(file IN LISTS files)
    set(output ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/heddle/${directory}/${file})
    add_custom_command(OUTPUT ${output} DEPENDS ${root}/${file}
      COMMAND ${CMAKE_COMMAND} -E copy ${root}/${file} ${output} VERBATIM)
    list(APPEND outputs ${output})
  endforeach()
  add_custom_target(${target} DEPENDS ${outputs})
endfunction()

heddle_add_support_files(heddle_compiler_headers ${CMAKE_CURRENT_SOURCE_DIR} .
  instrument.specs heddle_builtins.h include/*)
heddle_add_support_files(heddle_plugin_sources ${PROJECT_SOURCE_DIR}/src plugin_sources
  compiler/array_* compiler/assembly_* compiler/assertion_* compiler/source_* compiler/vector_*
  compiler/gcc/* compiler/clang/*
  runtime_api/lane_layout.h runtime_api/line_hashes.h runtime_api/markers.h)

heddle_add_component(plugin_support
  SOURCES array_indexes.cpp assembly_lexer.cpp assembly_rewriter.cpp assertion_records.cpp
    source_section.cpp vector_intrinsics.cpp)
set_target_properties(heddle_plugin_support PROPERTIES POSITION_INDEPENDENT_CODE ON)

# The compiler that loads a plugin defines its undefined symbols.
function(heddle_add_compiler_plugin compiler command include_directory)
  execute_process(COMMAND ${command} --version COMMAND_ERROR_IS_FATAL ANY OUTPUT_VARIABLE version)
  file(WRITE ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/heddle/${compiler}/version.txt "${version}")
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
heddle_add_compiler_plugin(gcc gcc ${gcc_plugin_directory}/include
  gcc/plugin.cpp gcc/added_warnings.cpp gcc/index_checks.cpp gcc/red_zones.cpp gcc/scope_marks.cpp
  gcc/scope_starts.cpp gcc/statement_checks.cpp gcc/variable_mentions.cpp)

execute_process(COMMAND clang -print-resource-dir COMMAND_ERROR_IS_FATAL ANY
  OUTPUT_VARIABLE clang_resource_directory OUTPUT_STRIP_TRAILING_WHITESPACE)
cmake_path(SET llvm_include_directory NORMALIZE ${clang_resource_directory}/../../../include)
heddle_add_compiler_plugin(clang clang ${llvm_include_directory}
  clang/plugin.cpp clang/access_rewriter.cpp clang/index_checks.cpp clang/instruction_checks.cpp
  clang/lexical_scopes.cpp clang/red_zones.cpp clang/scope_marks.cpp clang/speculated_loads.cpp
  clang/structure_layout.cpp)

heddle_add_component(plugin_cache SOURCES wrapper/plugin_cache.cpp LIBRARIES heddle_base)
heddle_add_component(compiler_arguments SOURCES wrapper/arguments.cpp LIBRARIES heddle_base)

function(heddle_add_compiler_wrapper name variable default_compiler)
  add_executable(${name} wrapper/main.cpp)
  target_compile_definitions(${name} PRIVATE
    COMPILER_VARIABLE="${variable}" DEFAULT_COMPILER="${default_compiler}")
  target_include_directories(${name} PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
  target_link_libraries(${name} PRIVATE heddle_compiler_arguments heddle_plugin_cache)
  target_link_options(${name} PRIVATE LINKER:--as-needed)
  add_dependencies(${name} heddle_gcc_plugin heddle_clang_plugin heddle_runtime
    heddle_compiler_headers heddle_plugin_sources)
endfunction()

heddle_add_compiler_wrapper(heddle-cc HEDDLE_CC gcc)
heddle_add_compiler_wrapper(heddle-c++ HEDDLE_CXX g++)
