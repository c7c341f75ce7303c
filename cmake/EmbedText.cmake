# heddle_embed_text(TARGET HEADER CONSTANT FILES...) generates HEADER for TARGET. It defines the
# std::string_view CONSTANT as the concatenation of FILES.
function(heddle_embed_text target header constant)
  set(text "")
  foreach(path IN LISTS ARGN)
    file(READ ${path} content)
    string(APPEND text "${content}")
  endforeach()
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${ARGN})
  file(CONFIGURE OUTPUT ${header} @ONLY CONTENT [[
#pragma once
#include <string_view>
inline constexpr std::string_view @constant@ = R"embedded(@text@)embedded";
]])
  target_include_directories(${target} PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
endfunction()
