find_package(zydis REQUIRED)
pkg_check_modules(elfutils REQUIRED IMPORTED_TARGET libdw libelf)

heddle_add_component(program
  SOURCES debug_info.cpp elf_file.cpp instruction_scan.cpp manifest.cpp program.cpp
          shared_libraries.cpp suppressions.cpp synchronization_check.cpp
  LIBRARIES heddle_base)
target_link_libraries(heddle_program PRIVATE heddle_proto PkgConfig::elfutils Zydis::Zydis)
