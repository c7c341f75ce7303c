find_package(nlohmann_json REQUIRED)

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS gdb_stops.py)
file(READ gdb_stops.py script)
file(CONFIGURE OUTPUT gdb_stops.inc CONTENT "R\"python(@script@)python\"" @ONLY)

heddle_add_component(debug
  SOURCES debugger.cpp trace.cpp trace_json.cpp trace_summary.cpp trace_text.cpp
  LIBRARIES heddle_executor)
target_include_directories(heddle_debug PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(heddle_debug PRIVATE nlohmann_json::nlohmann_json)
