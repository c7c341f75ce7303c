pkg_check_modules(seccomp REQUIRED IMPORTED_TARGET libseccomp)

heddle_add_component(sandbox
  SOURCES address_layout.cpp file_access_rules.cpp process_activity.cpp
          process_launch.cpp sandboxed_process.cpp system_call_filter.cpp
          environment_check.cpp tracee.cpp
  LIBRARIES heddle_base)
target_link_libraries(heddle_sandbox PRIVATE PkgConfig::seccomp)
