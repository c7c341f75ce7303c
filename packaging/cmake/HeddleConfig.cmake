# find_package(Heddle) provides the executable target Heddle::heddle and the functions
# heddle_add_test and heddle_instrument_target.

if(CMAKE_VERSION VERSION_LESS 3.20)
  set(Heddle_FOUND FALSE)
  set(Heddle_NOT_FOUND_MESSAGE "Heddle needs CMake 3.20 or later, but this is ${CMAKE_VERSION}.")
  return()
endif()

cmake_policy(VERSION 3.20)

if(NOT TARGET Heddle::heddle)
  # The Debian package reaches this directory through a symbolic link.
  get_filename_component(_heddle_prefix "${CMAKE_CURRENT_LIST_DIR}" REALPATH)
  get_filename_component(_heddle_prefix "${_heddle_prefix}/../../.." ABSOLUTE)
  add_executable(Heddle::heddle IMPORTED GLOBAL)
  set_target_properties(Heddle::heddle PROPERTIES
    IMPORTED_LOCATION "${_heddle_prefix}/bin/heddle"
    HEDDLE_COMPILER_WRAPPER "${_heddle_prefix}/bin/heddle-cc")
  unset(_heddle_prefix)
endif()

include("${CMAKE_CURRENT_LIST_DIR}/HeddleInstrument.cmake")
include("${CMAKE_CURRENT_LIST_DIR}/HeddleCopyLinkItems.cmake")
include("${CMAKE_CURRENT_LIST_DIR}/HeddleCopyTarget.cmake")
include("${CMAKE_CURRENT_LIST_DIR}/HeddleAddTest.cmake")
_heddle_detect_deferred_calls()
