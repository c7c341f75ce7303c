find_package(CLI11 REQUIRED)

add_executable(heddle
  allowed_patterns.cpp cluster_commands.cpp command_line.cpp command_support.cpp
  estimate_command.cpp export_command.cpp
  main.cpp progress_display.cpp query_commands.cpp replay_command.cpp
  program_selection.cpp run_commands.cpp)
set_target_properties(heddle PROPERTIES UNITY_BUILD ON)
target_compile_definitions(heddle PRIVATE HEDDLE_VERSION="${PROJECT_VERSION}")
# CLI11 is slow to optimize, but keep -O0 out of this target: the linker takes the first copy of each
# template function, such as std::string::append, for the coordinators and workers too.
target_link_libraries(heddle PRIVATE
  heddle_cluster heddle_executor heddle_explorer heddle_submission heddle_web CLI11::CLI11)
target_link_options(heddle PRIVATE LINKER:--as-needed)
