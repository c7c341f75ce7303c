find_package(nlohmann_json REQUIRED)

heddle_add_component(suite SOURCES suite.cpp suite_options.cpp LIBRARIES heddle_schedule heddle_toml)
heddle_add_component(submission
  SOURCES ctest_suite.cpp program_loading.cpp skip_detection.cpp submission.cpp
  LIBRARIES heddle_schedule heddle_cases heddle_client heddle_suite)
target_link_libraries(heddle_submission PRIVATE nlohmann_json::nlohmann_json)
