find_package(OpenSSL REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)
include(${PROJECT_SOURCE_DIR}/cmake/EmbedText.cmake)

heddle_add_component(dashboard_server SOURCES dashboard_server.cpp LIBRARIES heddle_rpc heddle_report)
target_link_libraries(heddle_dashboard_server PRIVATE OpenSSL::SSL PkgConfig::httplib)
heddle_embed_text(heddle_dashboard_server dashboard_script.h kDashboardScript
  assets/cluster_views.js assets/dashboard.js)

heddle_add_component(web
  SOURCES client_views.cpp
  LIBRARIES heddle_rpc heddle_client heddle_dashboard_server heddle_debug)
