# A script of the build. It writes the response file `output`, with which heddle-cc gives `copy`
# the options of `target`. `database` has their commands for `compiler` and `configuration`.
cmake_policy(VERSION 3.20)

# These characters have a meaning in a CMake list, so control characters stand for them.
string(ASCII 1 semicolon)
string(ASCII 2 left_bracket)
string(ASCII 3 right_bracket)
string(ASCII 4 backslash)
set(word_pattern "([^ \"${backslash}]|${backslash}.|\"([^\"${backslash}]|${backslash}.)*\")+")

# Sets `common_output` to the options that all commands of the target `name` have, and
# `all_output` to those that any has. An option includes its values, with the shell's quotes.
function(list_options name common_output all_output)
  string(REPLACE "/./" "/" object_directory "CMakeFiles/${name}.dir/${configuration}/")
  string(REGEX REPLACE "[.+]" "[\\0]" object_pattern "${object_directory}")
  string(REGEX MATCHALL "\n *\"command\": [^\n]* -o [^\n]*${object_pattern}" commands "${text}")
  set(all_options "")
  foreach(command IN LISTS commands)
    string(REGEX MATCH ": \"(.*) -o " command "${command}")
    string(REGEX REPLACE "${backslash}(.)" "\\1" command "${CMAKE_MATCH_1}")  # JSON's escapes.
    string(REGEX MATCH "${word_pattern}" program "${command}")
    if(NOT program STREQUAL compiler AND NOT program STREQUAL "\"${compiler}\"")
      continue()
    endif()
    string(REGEX MATCHALL " (-Xclang |-mllvm )?${word_pattern}" words "${command}")
    string(REGEX REPLACE ";( \"?[^-@\"])" "\\1" options "${words}")
    list(FILTER options INCLUDE REGEX "^ \"?-")
    list(FILTER options EXCLUDE REGEX "cmake_pch|_autogen/|heddle_builtins")
    if(NOT DEFINED common_options)
      set(common_options "${options}")
    endif()
    set(absent_options "${common_options}")
    list(REMOVE_ITEM absent_options ${options})
    list(REMOVE_ITEM common_options ${absent_options})
    list(APPEND all_options ${options})
    list(REMOVE_DUPLICATES all_options)
  endforeach()
  set(${common_output} "${common_options}" PARENT_SCOPE)
  set(${all_output} "${all_options}" PARENT_SCOPE)
endfunction()

file(READ "${database}" text)
string(REPLACE ";" "${semicolon}" text "${text}")
string(REPLACE "[" "${left_bracket}" text "${text}")
string(REPLACE "]" "${right_bracket}" text "${text}")
string(REPLACE "\\" "${backslash}" text "${text}")

list_options(${target} missing_options original_options)
list_options(${copy} extra_options copy_options)
list(REMOVE_ITEM missing_options ${copy_options})
list(REMOVE_ITEM extra_options ${original_options})

set(content "")
# A project may give the copy of an executable further options.
if(NOT type STREQUAL "EXECUTABLE")
  list(JOIN extra_options "" content)
  string(REGEX REPLACE " (${word_pattern})" " --heddle-omit=\\1" content "${content}")
endif()
string(APPEND content ${missing_options} "\n")
string(REPLACE "${semicolon}" ";" content "${content}")
string(REPLACE "${left_bracket}" "[" content "${content}")
string(REPLACE "${right_bracket}" "]" content "${content}")
string(REPLACE "${backslash}" "\\" content "${content}")
# An unchanged file keeps its time, so nothing is recompiled.
file(CONFIGURE OUTPUT "${output}" CONTENT "@content@" @ONLY)
