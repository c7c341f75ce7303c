# Functions that build a workload's programs as part of the custom target GROUP.

# heddle_add_instrumented_program(GROUP NAME SOURCE [OPTIONS...]) builds NAME with the compiler
# wrapper. Its own target is example_NAME.
function(heddle_add_instrumented_program group name source)
  if(source MATCHES "\\.c$")
    set(compiler heddle-cc)
    set(standard gnu11)
  else()
    set(compiler heddle-c++)
    set(standard c++20)
  endif()
  add_custom_command(OUTPUT ${name}
    COMMAND ${compiler} -std=${standard} -O2 -pthread -I${CMAKE_CURRENT_SOURCE_DIR}
            ${CMAKE_CURRENT_SOURCE_DIR}/${source} ${ARGN} -MMD -MF ${name}.d -o ${name}
    DEPENDS ${compiler} ${source}
    DEPFILE ${name}.d
    VERBATIM)
  add_custom_target(example_${name} DEPENDS ${name})
  add_dependencies(${group} example_${name})
endfunction()

# heddle_add_native_program(GROUP NAME SOURCE) builds native/NAME with plain -O2.
function(heddle_add_native_program group name source)
  add_executable(native_${name} EXCLUDE_FROM_ALL ${source})
  target_include_directories(native_${name} PRIVATE .)
  target_compile_options(native_${name} PRIVATE -O2 -UNDEBUG)
  target_link_libraries(native_${name} PRIVATE heddle_options Threads::Threads)
  set_target_properties(native_${name} PROPERTIES
    OUTPUT_NAME ${name} RUNTIME_OUTPUT_DIRECTORY native)
  add_dependencies(${group} native_${name})
endfunction()
