# Makes an instrumented copy of a target, which is built with the original's commands.
#
# Flags and source properties belong to a directory, and CMake cannot add a target to another
# directory than the current one. The copy of a target of another directory therefore gets a
# directory of its own; see CopyDirectory. The sources and link items are copied at the end of the
# configuration, when the original has all of them.

# Sets a property of the source `path` for `copy` alone. After a deferred call, the copy shares the
# source properties of the caller's directory with that directory's own targets.
function(_heddle_set_source_property copy path property value)
  get_property(default SOURCE "${path}" TARGET_DIRECTORY ${copy} PROPERTY ${property})
  if("${value}" STREQUAL "${default}")
    return()
  endif()
  get_target_property(directory ${copy} BINARY_DIR)
  get_directory_property(other_targets DIRECTORY "${directory}" BUILDSYSTEM_TARGETS)
  list(REMOVE_ITEM other_targets ${copy})
  if(other_targets AND property MATCHES "^COMPILE_|^INCLUDE_DIRECTORIES$")
    string(MD5 key "${path} ${property}")
    set_property(TARGET ${copy} PROPERTY HEDDLE_${key}_0 "${default}")
    set_property(TARGET ${copy} PROPERTY HEDDLE_${key}_1 "${value}")
    set(is_copy "$<STREQUAL:$<TARGET_PROPERTY:NAME>,${copy}>")
    set(value "$<GENEX_EVAL:$<TARGET_PROPERTY:${copy},HEDDLE_${key}_${is_copy}>>")
  elseif(property STREQUAL "OBJECT_DEPENDS")
    list(APPEND value ${default})
  elseif(property MATCHES "^(HEADER_FILE_ONLY|LANGUAGE)$")
    # These take no generator expression.
    foreach(other IN LISTS other_targets)
      get_target_property(source_directory ${other} SOURCE_DIR)
      get_property(sources TARGET ${other} PROPERTY SOURCES)
      foreach(source IN LISTS sources)
        cmake_path(ABSOLUTE_PATH source BASE_DIRECTORY "${source_directory}" NORMALIZE)
        if(source STREQUAL path AND NOT other MATCHES "_heddle$")
          message(FATAL_ERROR "${other} and ${copy} need different values of ${property} for "
            "${path}; call heddle_add_test without cmake_language(DEFER).")
        endif()
      endforeach()
    endforeach()
  endif()
  set_property(SOURCE "${path}" TARGET_DIRECTORY ${copy} PROPERTY ${property} "${value}")
endfunction()

# Sets `output` to `source` as an absolute path, and copies its properties to the copy's directory.
function(_heddle_copy_source target copy source output)
  get_target_property(source_directory ${target} SOURCE_DIR)
  get_target_property(binary_directory ${target} BINARY_DIR)
  cmake_path(ABSOLUTE_PATH source BASE_DIRECTORY "${source_directory}" NORMALIZE
    OUTPUT_VARIABLE path)
  if(NOT EXISTS "${path}")
    cmake_path(ABSOLUTE_PATH source BASE_DIRECTORY "${binary_directory}" NORMALIZE)
    get_property(is_generated SOURCE "${source}" TARGET_DIRECTORY ${target} PROPERTY GENERATED)
    set(is_in_source_directory FALSE)
    if(NOT is_generated AND NOT EXISTS "${source}")
      get_property(is_in_source_directory SOURCE "${path}" TARGET_DIRECTORY ${target}
        PROPERTY GENERATED)
    endif()
    if(NOT is_in_source_directory)
      set(path "${source}")
    endif()
  endif()
  foreach(property IN ITEMS COMPILE_DEFINITIONS COMPILE_FLAGS COMPILE_OPTIONS EXTERNAL_OBJECT
                            GENERATED HEADER_FILE_ONLY INCLUDE_DIRECTORIES LANGUAGE OBJECT_DEPENDS
                            SKIP_PRECOMPILE_HEADERS SKIP_UNITY_BUILD_INCLUSION UNITY_GROUP)
    get_property(value SOURCE "${path}" TARGET_DIRECTORY ${target} PROPERTY ${property})
    _heddle_set_source_property(${copy} "${path}" ${property} "${value}")
  endforeach()
  get_target_property(correction_files ${copy} HEDDLE_CORRECTION_FILES)
  set_property(SOURCE "${path}" TARGET_DIRECTORY ${copy} APPEND PROPERTY
    OBJECT_DEPENDS ${correction_files})
  set(${output} "${path}" PARENT_SCOPE)
endfunction()

function(_heddle_copy_sources target copy)
  get_target_property(original_directory ${target} BINARY_DIR)
  get_target_property(copy_directory ${copy} BINARY_DIR)
  get_property(sources TARGET ${target} PROPERTY SOURCES)
  set(copied_sources "")
  foreach(source IN LISTS sources)
    _heddle_split_expression("${source}" tokens)
    set(text "")
    foreach(token IN LISTS tokens)
      if(text MATCHES "<TARGET_OBJECTS:$")
        _heddle_find_copy("${token}" token)
      elseif(NOT copy_directory STREQUAL original_directory AND text MATCHES "(^|[:,])$"
             AND (token STREQUAL source OR token MATCHES "\\.[A-Za-z+]+$"))
        _heddle_copy_source(${target} ${copy} "${token}" token)
      endif()
      string(APPEND text "${token}")
    endforeach()
    list(APPEND copied_sources "${text}")
  endforeach()
  set_property(TARGET ${copy} APPEND PROPERTY SOURCES "${copied_sources}")
endfunction()

function(_heddle_finish_copy target copy)
  _heddle_copy_link_items(${target} ${copy})
  foreach(property IN ITEMS BUILD_RPATH INTERFACE_LINK_DIRECTORIES INTERFACE_LINK_OPTIONS
                            INTERFACE_PRECOMPILE_HEADERS INTERFACE_SYSTEM_INCLUDE_DIRECTORIES
                            LINK_DIRECTORIES LINK_OPTIONS PRECOMPILE_HEADERS)
    get_property(value TARGET ${target} PROPERTY ${property})
    set_property(TARGET ${copy} APPEND PROPERTY ${property} "${value}")
  endforeach()
  get_property(header_target TARGET ${target} PROPERTY PRECOMPILE_HEADERS_REUSE_FROM)
  if(header_target)
    set_property(TARGET ${copy} APPEND PROPERTY
      PRECOMPILE_HEADERS "$<TARGET_PROPERTY:${header_target},PRECOMPILE_HEADERS>")
  endif()
  get_target_property(type ${target} TYPE)
  if(NOT type STREQUAL "INTERFACE_LIBRARY")
    _heddle_copy_sources(${target} ${copy})
  endif()
  _heddle_copy_read_properties(${target} ${copy})
endfunction()

# No property holds the flags of add_definitions, or tells which private include directories are
# SYSTEM. So the build compares the commands of both targets, and writes the differences to a
# response file per language and configuration.
function(_heddle_add_corrections target copy)
  set_target_properties(${target} ${copy} PROPERTIES EXPORT_COMPILE_COMMANDS ON)
  set(directory "${CMAKE_BINARY_DIR}/heddle-copies/${copy}")
  set(configurations .)
  set(configuration .)
  get_property(is_multi_config GLOBAL PROPERTY GENERATOR_IS_MULTI_CONFIG)
  if(is_multi_config)
    set(configurations ${CMAKE_CONFIGURATION_TYPES})
    set(configuration $<CONFIG>)
  endif()
  target_compile_options(${copy} BEFORE PRIVATE
    "$<$<COMPILE_LANGUAGE:C,CXX>:@${directory}/${configuration}/$<COMPILE_LANGUAGE>.rsp>")

  get_target_property(type ${target} TYPE)
  set(database "${CMAKE_BINARY_DIR}/compile_commands.json")
  foreach(configuration IN LISTS configurations)
    foreach(language IN ITEMS C CXX)
      cmake_path(SET output NORMALIZE "${directory}/${configuration}/${language}.rsp")
      add_custom_command(OUTPUT "${output}" DEPENDS "${database}" VERBATIM
        COMMAND "${CMAKE_COMMAND}" "-Ddatabase=${database}" -Dtarget=${target} -Dcopy=${copy}
                -Dtype=${type} "-Dcompiler=${CMAKE_${language}_COMPILER}"
                -Dconfiguration=${configuration} "-Doutput=${output}"
                -P "${CMAKE_CURRENT_FUNCTION_LIST_DIR}/HeddleWriteCorrections.cmake")
      set_property(TARGET ${copy} APPEND PROPERTY HEDDLE_CORRECTION_FILES "${output}")
      target_sources(${copy} PRIVATE "${output}")
    endforeach()
  endforeach()
endfunction()

# Adds the target `copy` to the current directory.
function(_heddle_define_copy target copy)
  get_target_property(type ${target} TYPE)
  string(REPLACE _LIBRARY "" type ${type})
  if(type STREQUAL "EXECUTABLE")
    add_executable(${copy})
  else()
    add_library(${copy} ${type})
  endif()
  # The original's build generates the files that the copy reads.
  add_dependencies(${copy} ${target})

  set(link_flag_properties ${CMAKE_CONFIGURATION_TYPES} ${CMAKE_BUILD_TYPE})
  list(TRANSFORM link_flag_properties TOUPPER)
  list(TRANSFORM link_flag_properties PREPEND LINK_FLAGS_)
  foreach(property IN LISTS link_flag_properties
          ITEMS AUTOMOC AUTORCC AUTOUIC C_EXTENSIONS C_STANDARD C_STANDARD_REQUIRED
                C_VISIBILITY_PRESET COMPILE_FLAGS CXX_EXTENSIONS CXX_STANDARD CXX_STANDARD_REQUIRED
                CXX_VISIBILITY_PRESET DEFINE_SYMBOL DISABLE_PRECOMPILE_HEADERS ENABLE_EXPORTS
                LINK_FLAGS LINKER_LANGUAGE POSITION_INDEPENDENT_CODE UNITY_BUILD
                UNITY_BUILD_BATCH_SIZE UNITY_BUILD_MODE VISIBILITY_INLINES_HIDDEN)
    get_property(value TARGET ${target} PROPERTY ${property})
    if(property STREQUAL "DEFINE_SYMBOL" AND NOT value)
      string(MAKE_C_IDENTIFIER "${target}_EXPORTS" value)
    endif()
    set_property(TARGET ${copy} PROPERTY ${property} ${value})
  endforeach()
  # These start with the values of the caller's directory. The linters check the original.
  foreach(property IN ITEMS BUILD_RPATH INTERFACE_LINK_LIBRARIES LINK_DIRECTORIES LINK_LIBRARIES
                            LINK_OPTIONS C_CLANG_TIDY C_INCLUDE_WHAT_YOU_USE CXX_CLANG_TIDY
                            CXX_INCLUDE_WHAT_YOU_USE)
    set_property(TARGET ${copy} PROPERTY ${property})
  endforeach()
  if(type STREQUAL "INTERFACE")
    return()
  endif()
  # These expressions include what the original gets from its directory and its libraries.
  foreach(property IN ITEMS COMPILE_DEFINITIONS COMPILE_FEATURES COMPILE_OPTIONS
                            INCLUDE_DIRECTORIES)
    set_property(TARGET ${copy} PROPERTY ${property} "$<TARGET_PROPERTY:${target},${property}>")
  endforeach()
  _heddle_add_corrections(${target} ${copy})
  heddle_instrument_target(${copy})
endfunction()

# A deferred call cannot add a directory. This marks the current directory and its ancestors at their
# ends, before the calls that the project defers from now on.
function(_heddle_detect_deferred_calls)
  set(directory "${CMAKE_CURRENT_SOURCE_DIR}")
  while(directory)
    cmake_language(DEFER DIRECTORY "${directory}"
      CALL set_property DIRECTORY PROPERTY HEDDLE_RUNS_DEFERRED_CALLS ON)
    get_directory_property(directory DIRECTORY "${directory}" PARENT_DIRECTORY)
  endwhile()
endfunction()

# Sets `output` to the copy of `target`, which links copies of the project's libraries. The
# original builds as before, for the project's other targets and for its native tests.
function(_heddle_copy_target target output)
  get_target_property(target ${target} NAME)  # Resolves an alias.
  set(copy ${target}_heddle)
  set(${output} ${copy} PARENT_SCOPE)
  if(TARGET ${copy})
    return()
  endif()
  get_target_property(type ${target} TYPE)
  get_target_property(original_directory ${target} BINARY_DIR)
  set(caller_directory "${CMAKE_CURRENT_BINARY_DIR}")
  get_directory_property(is_call_deferred HEDDLE_RUNS_DEFERRED_CALLS)
  if(original_directory STREQUAL caller_directory OR is_call_deferred)
    _heddle_define_copy(${target} ${copy})
  else()
    add_subdirectory("${CMAKE_CURRENT_FUNCTION_LIST_DIR}/CopyDirectory"
      "${CMAKE_BINARY_DIR}/heddle-copies/${copy}")
  endif()
  _heddle_copy_libraries(${target} ${copy})
  cmake_language(EVAL CODE "cmake_language(DEFER DIRECTORY [==[${CMAKE_SOURCE_DIR}]==]
    CALL _heddle_finish_copy ${target} ${copy})")
endfunction()
