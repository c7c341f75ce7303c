heddle_add_component(suite SOURCES suite.cpp suite_options.cpp LIBRARIES heddle_toml)
