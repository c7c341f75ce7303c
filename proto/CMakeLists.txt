# Each NAME.proto becomes "proto/NAME.pb.h" in the library heddle_proto.
find_package(Protobuf REQUIRED)

file(GLOB proto_files CONFIGURE_DEPENDS *.proto)
set(generated_sources)
foreach(proto_file IN LISTS proto_files)
  cmake_path(GET proto_file STEM name)
  add_custom_command(
    OUTPUT ${name}.pb.cc ${name}.pb.h
    COMMAND protobuf::protoc -I${CMAKE_CURRENT_SOURCE_DIR} --cpp_out=${CMAKE_CURRENT_BINARY_DIR}
            ${proto_file}
    DEPENDS ${proto_file})
  list(APPEND generated_sources ${name}.pb.cc)
endforeach()

add_library(heddle_proto STATIC ${generated_sources})
target_include_directories(heddle_proto SYSTEM PUBLIC ${PROJECT_BINARY_DIR})
# gRPC loads the full Protobuf library, which must not be mixed with the lite one.
target_link_libraries(heddle_proto PUBLIC protobuf::libprotobuf)
