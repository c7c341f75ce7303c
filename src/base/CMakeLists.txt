find_package(OpenSSL REQUIRED)
find_package(spdlog REQUIRED)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core)

heddle_add_component(base
  SOURCES address.cpp directory_tree.cpp disk_watchdog.cpp duration.cpp file.cpp hash.cpp log.cpp
          metrics.cpp parallel.cpp subprocess.cpp system_event_loop.cpp text.cpp control_group.cpp
          interrupt_handler.cpp
  LIBRARIES fmt::fmt Threads::Threads)
target_link_libraries(heddle_base PRIVATE OpenSSL::Crypto spdlog::spdlog PkgConfig::prometheus)
