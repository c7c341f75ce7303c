find_package(OpenSSL REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)

heddle_add_component(cluster_config
  SOURCES certificate_authority.cpp cluster_config.cpp cluster_id.cpp cluster_plan.cpp
          credentials.cpp etcd_member.cpp exported_certificates.cpp bundle_holder.cpp
  LIBRARIES heddle_rpc heddle_toml OpenSSL::Crypto)

heddle_add_component(cluster
  SOURCES connection.cpp embedded_server.cpp embedded_session.cpp etcd_bootstrap.cpp
          etcd_health.cpp etcd_supervisor.cpp local_cluster.cpp metrics_server.cpp node.cpp
          pid_file.cpp pool_worker.cpp session_socket.cpp
  LIBRARIES heddle_client heddle_cluster_config heddle_coordinator heddle_durable_metadata
            heddle_rocksdb_disk heddle_system_environment heddle_worker)
target_link_libraries(heddle_cluster PRIVATE PkgConfig::httplib)
