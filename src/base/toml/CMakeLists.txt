pkg_check_modules(tomlplusplus REQUIRED IMPORTED_TARGET tomlplusplus)

heddle_add_component(toml SOURCES toml_table.cpp LIBRARIES heddle_base)
target_link_libraries(heddle_toml PRIVATE PkgConfig::tomlplusplus)
