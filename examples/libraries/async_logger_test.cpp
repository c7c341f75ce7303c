// Threads log through spdlog's asynchronous logger, whose bounded queue blocks them when it is
// full, into a file and an error stream. Each sink must have every message of its level once, in
// the order of the thread that logged it.
#include <spdlog/async.h>
#include <spdlog/sinks/basic_file_sink.h>
#include <spdlog/sinks/ostream_sink.h>

#include <fstream>
#include <memory>
#include <sstream>
#include <string>
#include <vector>

#include "replicated_storage/streams.h"

using namespace storage;

constexpr size_t kErrorInterval = 10;

// Asserts that `lines` has each thread's messages whose index is a multiple of `index_step`.
static void verify_messages(std::istream& lines, size_t thread_count, size_t message_count,
                            size_t index_step) {
  std::vector<size_t> next_indexes(thread_count);
  std::string level;
  std::string text;
  size_t thread = 0;
  size_t index = 0;
  while (lines >> level >> thread >> index >> text) {
    assert(index == next_indexes.at(thread) && index < message_count);
    assert(level == (index % kErrorInterval == 0 ? "error" : "info"));
    assert(text == generate_value(generate_key(thread, index), kValueSize));
    next_indexes[thread] += index_step;
  }
  assert(lines.eof());
  for (const size_t next_index : next_indexes) assert(next_index >= message_count);
}

int main(int argc, char** argv) {
  size_t thread_count = 2;
  size_t message_count = 3;
  size_t queue_capacity = 2;
  parse_options(argc, argv,
                {{"--threads", &thread_count},
                 {"--messages", &message_count},
                 {"--queue-capacity", &queue_capacity}});

  const TemporaryDirectory directory;
  const std::string path = directory.get_path("server.log");
  std::stringstream errors;
  {
    const auto file_sink = std::make_shared<spdlog::sinks::basic_file_sink_mt>(path);
    const auto error_sink = std::make_shared<spdlog::sinks::ostream_sink_mt>(errors);
    error_sink->set_level(spdlog::level::err);
    // The pool's destructor writes the queued messages. A second worker would reorder them.
    const auto pool = std::make_shared<spdlog::details::thread_pool>(queue_capacity, 1);
    const auto logger = std::make_shared<spdlog::async_logger>(
        "server", spdlog::sinks_init_list{file_sink, error_sink}, pool);
    logger->set_pattern("%l %v");
    logger->flush_on(spdlog::level::err);
    run_threads(thread_count, [&](size_t thread) {
      for (size_t index = 0; index < message_count; ++index) {
        const auto level = index % kErrorInterval == 0 ? spdlog::level::err : spdlog::level::info;
        logger->log(level, "{} {} {}", thread, index,
                    generate_value(generate_key(thread, index), kValueSize));
      }
      logger->debug("{} {} filtered", thread, message_count);
    });
  }

  std::ifstream file(path);
  verify_messages(file, thread_count, message_count, 1);
  verify_messages(errors, thread_count, message_count, kErrorInterval);
}
