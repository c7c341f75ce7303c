include(${PROJECT_SOURCE_DIR}/cmake/EmbedText.cmake)
find_package(nlohmann_json REQUIRED)

heddle_add_component(debug
  SOURCES debugger.cpp trace.cpp trace_json.cpp trace_summary.cpp trace_text.cpp
  LIBRARIES heddle_executor)
heddle_embed_text(heddle_debug gdb_stops.h kStopScript gdb_stops.py)
target_link_libraries(heddle_debug PRIVATE nlohmann_json::nlohmann_json)
