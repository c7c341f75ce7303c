find_package(zydis REQUIRED)
pkg_check_modules(elfutils REQUIRED IMPORTED_TARGET libdw libelf)

heddle_add_component(program
  SOURCES accepted_races.cpp assertion_modes.cpp code_audit.cpp command_set.cpp debug_info.cpp
          elf_file.cpp exempt_code.cpp input_files.cpp instruction_scan.cpp libtool_wrapper.cpp manifest.cpp
          program.cpp shared_libraries.cpp
          suppressions.cpp synchronization_check.cpp source_files.cpp uninstrumented_code.cpp
  LIBRARIES heddle_base)
target_link_libraries(heddle_program PRIVATE
  heddle_runtime_api heddle_proto heddle_sandbox PkgConfig::elfutils Zydis::Zydis)
