find_package(nlohmann_json REQUIRED)
find_package(pugixml REQUIRED)
include(${PROJECT_SOURCE_DIR}/cmake/EmbedText.cmake)

heddle_add_component(report
  SOURCES caveats.cpp cluster_json.cpp cluster_text.cpp coverage_notes.cpp description.cpp estimate_report.cpp
          format.cpp html_report.cpp json_report.cpp junit_report.cpp text_report.cpp
          text_table.cpp timing_json.cpp timing_text.cpp diff_report.cpp
          bug_summary.cpp next_steps.cpp program_json.cpp run_summary.cpp run_view_json.cpp summary_text.cpp
  LIBRARIES heddle_base heddle_explorer heddle_run heddle_schedule)
target_link_libraries(heddle_report PUBLIC nlohmann_json::nlohmann_json PRIVATE pugixml::pugixml)
heddle_embed_text(heddle_report view_style.h kViewStyle assets/view.css)
heddle_embed_text(heddle_report view_script.h kViewScript
  assets/elements.js assets/timeline.js assets/chart_axes.js assets/throughput_chart.js
  assets/timing_chart.js assets/selection.js assets/bug_list.js assets/program_table.js
  assets/run_view.js)
