find_package(OpenSSL REQUIRED)
pkg_check_modules(grpc REQUIRED IMPORTED_TARGET grpc++ absl_synchronization)

heddle_add_component(rpc
  SOURCES grpc_client.cpp grpc_server.cpp handler_table.cpp in_process_transport.cpp
          revocation_list.cpp socket_listener.cpp accept_pacer.cpp caller.cpp
  LIBRARIES heddle_base OpenSSL::Crypto)
target_link_libraries(heddle_rpc PRIVATE PkgConfig::grpc)
# GCC takes the files of a unity build for headers.
target_compile_options(heddle_rpc PRIVATE -Wno-subobject-linkage)
