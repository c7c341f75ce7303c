pkg_check_modules(chunk_codecs REQUIRED IMPORTED_TARGET libzstd libxxhash)

heddle_add_component(chunk
  SOURCES chunk_builder.cpp chunk_layout.cpp chunk_reader.cpp chunk_summary.cpp encoded_record.cpp
          span_codec.cpp tally.cpp walk_checker.cpp
  LIBRARIES heddle_schedule)
target_link_libraries(heddle_chunk PRIVATE PkgConfig::chunk_codecs)
