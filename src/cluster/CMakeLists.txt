find_package(OpenSSL REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)

heddle_add_component(cluster_config
  SOURCES certificate_authority.cpp cluster_config.cpp cluster_plan.cpp credentials.cpp
          etcd_member.cpp
  LIBRARIES heddle_rpc heddle_toml OpenSSL::Crypto)
