heddle_add_component(suite SOURCES suite.cpp LIBRARIES heddle_toml)
heddle_add_component(submission SOURCES submission.cpp LIBRARIES heddle_executor heddle_suite)
