heddle_add_component(suite SOURCES suite.cpp LIBRARIES heddle_toml)
