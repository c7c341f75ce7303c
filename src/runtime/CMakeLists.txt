# The library that heddle-cc links into programs under test.

file(GLOB_RECURSE runtime_sources CONFIGURE_DEPENDS *.cpp *.S)
add_library(heddle_runtime SHARED ${runtime_sources})
set_target_properties(heddle_runtime PROPERTIES
  UNITY_BUILD ON
  UNITY_BUILD_MODE GROUP
  CXX_VISIBILITY_PRESET hidden
  VISIBILITY_INLINES_HIDDEN ON
  LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
target_compile_options(heddle_runtime PRIVATE
  -march=x86-64-v3 -mtune=generic -fno-stack-protector -fcf-protection=none -fno-plt
  $<$<COMPILE_LANGUAGE:CXX>:-fno-threadsafe-statics -fno-rtti>)
target_compile_definitions(heddle_runtime PRIVATE NDEBUG)
target_link_libraries(heddle_runtime PRIVATE heddle_runtime_api Zydis)
target_link_options(heddle_runtime PRIVATE
  -static-libstdc++
  # At exit the guest would run crtbegin's destructor, which writes to a page of the host.
  -nostartfiles
  LINKER:--exclude-libs=ALL,--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map
  LINKER:-Bsymbolic-functions,-znow,-zinitfirst,-zdefs
  # The runtime's std::random_device replaces the one in libstdc++.a.
  LINKER:--allow-multiple-definition,--gc-sections)

# Each directory of the host and of the kernel model is one translation unit.
foreach(source IN LISTS runtime_sources)
  if(source MATCHES "/runtime/host/(.*/)?([^/]+)/[^/]+$")
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${CMAKE_MATCH_2})
  elseif(source MATCHES "/runtime/guest/kernel/([^/]+)/")
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${CMAKE_MATCH_1})
  endif()
endforeach()
set_source_files_properties(host/shadow/touch_page.cpp host/machine/memo/page_update.cpp PROPERTIES
  COMPILE_OPTIONS "-mgeneral-regs-only;-fno-tree-loop-distribute-patterns;-Wno-psabi")
set_source_files_properties(guest/libc/strings.cpp guest/libc/string_wrappers.cpp PROPERTIES
  COMPILE_OPTIONS -fno-builtin)
