# heddle_add_test(TARGET [NAME name] [ARGS argument...] [BOUND n] [MAX_SWITCHES n] [DEADLINE d]
#                 [FILES path...] [ENVIRONMENT name=value...] [SUPPRESSIONS path]
#                 [ALLOW_UNINSTRUMENTED pattern...] [WORKING_DIRECTORY path] [SUITE path]
#                 [NO_RACE_CHECK] [SINGLE_PROGRAM])
#
# Builds the instrumented copy TARGET_heddle, registers a CTest test that explores it, and adds it
# to a suite file. Heddle's docs/users/cmake.md describes the arguments.

# Sets `output` to the remaining arguments as comma-separated TOML strings.
function(_heddle_quote_strings output)
  set(text "")
  set(separator "")
  foreach(value IN LISTS ARGN)
    string(REPLACE "\\" "\\\\" value "${value}")
    string(REPLACE "\"" "\\\"" value "${value}")
    string(REPLACE "\n" "\\n" value "${value}")
    string(APPEND text "${separator}\"${value}\"")
    set(separator ", ")
  endforeach()
  set(${output} "${text}" PARENT_SCOPE)
endfunction()

# Sets `output` to the [[program]] table for `executable` and the caller's argument_* variables.
function(_heddle_format_program executable output)
  _heddle_quote_strings(value "$<TARGET_FILE:${executable}>" ${argument_ARGS})
  set(text "[[program]]\ncommand = [${value}]\n")
  foreach(keyword IN ITEMS NAME WORKING_DIRECTORY SUPPRESSIONS BOUND MAX_SWITCHES FILES
                           ALLOW_UNINSTRUMENTED)
    if(NOT DEFINED argument_${keyword})
      continue()
    endif()
    string(TOLOWER ${keyword} key)
    _heddle_quote_strings(value ${argument_${keyword}})
    if(keyword MATCHES "BOUND|MAX_SWITCHES")
      set(value "${argument_${keyword}}")
      if(NOT value MATCHES "^[0-9]+$")
        message(FATAL_ERROR "heddle_add_test: ${keyword} must be a number, but is \"${value}\"")
      endif()
    elseif(keyword MATCHES "FILES|ALLOW_UNINSTRUMENTED")
      set(value "[${value}]")
    endif()
    string(APPEND text "${key} = ${value}\n")
  endforeach()

  foreach(assignment IN LISTS argument_ENVIRONMENT)
    if(NOT assignment MATCHES "^([A-Za-z0-9_]+)=")
      message(FATAL_ERROR "heddle_add_test: ENVIRONMENT needs NAME=value, not \"${assignment}\"")
    endif()
    _heddle_quote_strings(assignment "${assignment}")
    string(REGEX MATCH "^\"([^=]+)=(.*)$" assignment "${assignment}")
    string(APPEND text "env.${CMAKE_MATCH_1} = \"${CMAKE_MATCH_2}\n")
  endforeach()
  if(argument_NO_RACE_CHECK)
    string(APPEND text "race_check = false\n")
  endif()
  get_target_property(framework ${executable} HEDDLE_TEST_FRAMEWORK)
  if(framework AND NOT argument_SINGLE_PROGRAM)
    string(APPEND text "${framework} = true\n")
  endif()
  set(${output} "${text}" PARENT_SCOPE)
endfunction()

# The file is written at generation time, from a target property that collects all its programs.
function(_heddle_append_to_suite suite_path program_text)
  string(MD5 path_hash "${suite_path}")
  set(collector heddle_suite_${path_hash})
  if(NOT TARGET ${collector})
    add_library(${collector} INTERFACE)
    file(GENERATE OUTPUT "${suite_path}"
      CONTENT "$<GENEX_EVAL:$<TARGET_PROPERTY:${collector},HEDDLE_PROGRAMS>>")
  endif()
  set_property(TARGET ${collector} APPEND_STRING PROPERTY HEDDLE_PROGRAMS "${program_text}\n")
endfunction()

function(heddle_add_test target)
  cmake_parse_arguments(PARSE_ARGV 1 argument
    "NO_RACE_CHECK;SINGLE_PROGRAM"
    "NAME;BOUND;MAX_SWITCHES;DEADLINE;SUPPRESSIONS;WORKING_DIRECTORY;SUITE"
    "ARGS;FILES;ENVIRONMENT;ALLOW_UNINSTRUMENTED")
  set(type "")
  if(TARGET "${target}")
    get_target_property(type ${target} TYPE)
  endif()
  if(NOT type STREQUAL "EXECUTABLE")
    message(FATAL_ERROR "heddle_add_test: \"${target}\" is not an executable target; "
                        "write heddle_add_test(TARGET_NAME) after its target_link_libraries")
  endif()
  if(DEFINED argument_UNPARSED_ARGUMENTS)
    message(FATAL_ERROR "heddle_add_test: unknown arguments: ${argument_UNPARSED_ARGUMENTS}")
  endif()

  get_property(is_multi_config GLOBAL PROPERTY GENERATOR_IS_MULTI_CONFIG)
  set(suite_suffix "$<$<BOOL:${is_multi_config}>:-$<CONFIG>>.toml")
  if(NOT DEFINED argument_NAME)
    set(argument_NAME ${target})
  endif()
  if(NOT DEFINED argument_SUITE)
    set(argument_SUITE "${CMAKE_BINARY_DIR}/heddle${suite_suffix}")
  endif()
  foreach(path IN ITEMS argument_SUITE argument_WORKING_DIRECTORY)
    get_filename_component(${path} "${${path}}" ABSOLUTE BASE_DIR "${CMAKE_CURRENT_BINARY_DIR}")
  endforeach()

  _heddle_copy_target(${target} executable)
  _heddle_format_program(${executable} program_text)
  _heddle_append_to_suite("${argument_SUITE}" "${program_text}")

  string(REPLACE "/" "%2F" file_name "${argument_NAME}")
  set(test_suite "${CMAKE_CURRENT_BINARY_DIR}/heddle-tests/${file_name}${suite_suffix}")
  file(GENERATE OUTPUT "${test_suite}" CONTENT "${program_text}")
  list(TRANSFORM argument_DEADLINE PREPEND --deadline=)
  add_test(NAME "heddle.${argument_NAME}"
    COMMAND Heddle::heddle run --data-dir "${CMAKE_BINARY_DIR}/.heddle" ${argument_DEADLINE}
            "${test_suite}")
  set_tests_properties("heddle.${argument_NAME}" PROPERTIES LABELS heddle)
endfunction()
