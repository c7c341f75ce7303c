# The library that heddle-cc links into programs under test.

# The host has its own copy of libgcc's unwinder, under other names. The program's unwinder may be
# another implementation, and may keep a cache in guest memory.
set(unwinder_functions
  _Unwind_Backtrace _Unwind_FindEnclosingFunction _Unwind_GetCFA _Unwind_GetIPInfo
  __frame_state_for)
list(TRANSFORM unwinder_functions REPLACE ".+"
  "--redefine-sym=\\0=heddle\\0;--keep-global-symbol=heddle\\0" OUTPUT_VARIABLE unwinder_options)
add_custom_command(OUTPUT host_unwinder.o
  COMMAND ${CMAKE_C_COMPILER} -r -nostdlib -u_Unwind_Backtrace -lgcc_eh -o libgcc_unwinder.o
  COMMAND ${CMAKE_OBJCOPY} ${unwinder_options} --redefine-sym=_dl_find_object=heddle_find_object
          libgcc_unwinder.o host_unwinder.o
  VERBATIM)

file(GLOB_RECURSE host_sources CONFIGURE_DEPENDS host/*.cpp)
file(GLOB_RECURSE guest_sources CONFIGURE_DEPENDS guest/*.cpp abi/*.S)
add_library(heddle_runtime_host OBJECT ${host_sources})
add_library(heddle_runtime SHARED ${PROJECT_SOURCE_DIR}/src/search/schedule/tree.cpp
  ${guest_sources} $<TARGET_OBJECTS:heddle_runtime_host> host_unwinder.o)
foreach(target heddle_runtime heddle_runtime_host)
  set_target_properties(${target} PROPERTIES
    UNITY_BUILD ON
    UNITY_BUILD_MODE GROUP
    POSITION_INDEPENDENT_CODE ON
    CXX_VISIBILITY_PRESET hidden
    VISIBILITY_INLINES_HIDDEN ON)
  target_compile_options(${target} PRIVATE
    -march=x86-64-v3 -mtune=generic -fno-stack-protector -fcf-protection=none -fno-plt
    $<$<COMPILE_LANGUAGE:CXX>:-fno-threadsafe-statics -fno-rtti --param=inline-unit-growth=200>)
  target_compile_definitions(${target} PRIVATE NDEBUG)
  target_link_libraries(${target} PRIVATE heddle_runtime_api Zydis)
endforeach()
# By default GCC copies a ThreadSet in 16-byte halves and then loads all 32 bytes, which defeats
# store forwarding, and it clears small structs with `rep stos`. A step passes through many small
# functions, so the limits on inlining are higher; GCC 12 then warns wrongly about vector copies.
target_compile_options(heddle_runtime_host PRIVATE -mmove-max=256 -mstore-max=256 -fpeel-loops
  --param=max-inline-insns-auto=120 --param=max-inline-insns-single=200 -Wno-stringop-overflow
  -mmemset-strategy=vector_loop:256:noalign,libcall:-1:noalign)
set_target_properties(heddle_runtime PROPERTIES
  LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
target_link_options(heddle_runtime PRIVATE
  -static-libstdc++
  # At exit the guest would run crtbegin's destructor, which writes to a page of the host.
  -nostartfiles
  LINKER:--exclude-libs=ALL,--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map
  LINKER:-Bsymbolic-functions,-znow,-zinitfirst,-zdefs
  # The host's libstdc++.a must not call the guest's wrapper, nor allocate its emergency pool of
  # exceptions in the guest's heap.
  LINKER:--wrap=__cxa_allocate_exception,--wrap=__cxa_free_exception
  # The runtime's std::random_device replaces the one in libstdc++.a.
  LINKER:--allow-multiple-definition,--gc-sections)

# Each directory of the host and of the kernel model is one translation unit, and so is malloc.
foreach(source IN LISTS host_sources guest_sources)
  if(source MATCHES "/runtime/host/(.*/)?([^/]+)/[^/]+$")
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${CMAKE_MATCH_2})
  elseif(source MATCHES "/runtime/guest/heap/(allocator|block_placement)")
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP allocator)
  elseif(source MATCHES "/runtime/guest/kernel/([^/]+)/")
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${CMAKE_MATCH_1})
  endif()
endforeach()
set_source_files_properties(host/shadow/touch_page.cpp host/machine/memo/page_update.cpp PROPERTIES
  COMPILE_OPTIONS "-mgeneral-regs-only;-fno-tree-loop-distribute-patterns;-Wno-psabi")
set_source_files_properties(guest/libc/strings.cpp guest/libc/string_wrappers.cpp PROPERTIES
  COMPILE_OPTIONS -fno-builtin)

# A toolchain with its own system root does not search this machine's libraries. Packages bundle them.
set(dependency_directory ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/runtime_dependencies)
file(MAKE_DIRECTORY ${dependency_directory})
file(GLOB dependencies /usr/lib/${CMAKE_LIBRARY_ARCHITECTURE}/libZy*.so.*)
foreach(dependency IN LISTS dependencies)
  cmake_path(GET dependency FILENAME name)
  file(CREATE_LINK ${dependency} ${dependency_directory}/${name} SYMBOLIC)
endforeach()
set_target_properties(heddle_runtime PROPERTIES BUILD_RPATH $ORIGIN/runtime_dependencies)
target_link_options(heddle_runtime PRIVATE LINKER:--disable-new-dtags)
