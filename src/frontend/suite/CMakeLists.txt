heddle_add_component(suite SOURCES suite.cpp suite_options.cpp LIBRARIES heddle_toml)
heddle_add_component(submission
  SOURCES submission.cpp
  LIBRARIES heddle_client heddle_executor heddle_suite)
