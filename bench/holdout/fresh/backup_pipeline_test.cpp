// A backup cuts a volume into blocks, compresses them on several threads, and uploads each to two
// of the object servers over TCP. The volume must be restorable without any one server.
#include <arpa/inet.h>
#include <sys/socket.h>

#include <cstring>
#include <future>
#include <map>

#include "support.h"

constexpr size_t kMinMatchLength = 4;

// LZ77. The output alternates literals with the length and distance of a match.
std::string compress_block(std::string_view block) {
  std::vector<uint32_t> positions(4096);  // By hash: 1 + the last position.
  std::string output;
  size_t literal_begin = 0;
  for (size_t position = 0; position + kMinMatchLength <= block.size();) {
    uint32_t word = 0;
    std::memcpy(&word, &block[position], sizeof word);
    const size_t candidate = std::exchange(positions[word * 2654435761U >> 20], position + 1);
    size_t length = 0;
    while (candidate != 0 && position + length < block.size() &&
           block[candidate - 1 + length] == block[position + length]) {
      ++length;
    }
    if (length < kMinMatchLength) {
      ++position;
      continue;
    }
    append_field(output, block.substr(literal_begin, position - literal_begin));
    append_number(output, length);
    append_number(output, position + 1 - candidate);
    literal_begin = position += length;
  }
  append_field(output, block.substr(literal_begin));
  return output;
}

std::string decompress_block(std::string_view bytes) {
  std::string block(take_field(bytes));
  while (!bytes.empty()) {
    const size_t length = take_number(bytes);
    const size_t distance = take_number(bytes);
    for (size_t index = 0; index < length; ++index) block += block[block.size() - distance];
    block += take_field(bytes);
  }
  return block;
}

using Objects = std::map<size_t, std::string>;  // Compressed blocks by index.

// Serves one connection, and acknowledges each object by its checksum.
Objects serve_uploads(int listener) {
  const int connection = accept(listener, nullptr, nullptr);
  assert(connection >= 0);
  Objects objects;
  while (const std::optional<std::string> request = receive_frame(connection)) {
    std::string_view bytes = *request;
    const size_t index = take_number(bytes);
    send_frame(connection, std::to_string(hash_text(objects[index] = bytes)));
  }
  close(connection);
  close(listener);
  return objects;
}

struct Upload {
  size_t index;
  std::string bytes;
};

struct Destination {
  Destination() {
    sockaddr_in address{
        .sin_family = AF_INET, .sin_port = 0, .sin_addr = {htonl(INADDR_LOOPBACK)}, .sin_zero = {}};
    auto* name = reinterpret_cast<sockaddr*>(&address);
    socklen_t size = sizeof address;
    const int listener = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(listener, name, size) != 0 || listen(listener, 1) != 0 ||
        getsockname(listener, name, &size) != 0 || connect(connection, name, size) != 0) {
      std::abort();
    }
    objects = std::async(std::launch::async, serve_uploads, listener);
  }

  void send_uploads() {
    while (const std::optional<Upload> upload = uploads.pop_item()) {
      std::string request;
      append_number(request, upload->index);
      send_frame(connection, request + upload->bytes);
      assert(receive_frame(connection) == std::to_string(hash_text(upload->bytes)));
    }
    close(connection);
  }

  const int connection = socket(AF_INET, SOCK_STREAM, 0);
  BoundedQueue<Upload> uploads{4};
  std::future<Objects> objects;
};

int main(int argc, char** argv) {
  const auto arguments = parse_arguments<4>(argc, argv, "COMPRESSORS SERVERS BLOCKS BLOCK_BYTES");
  const size_t block_count = arguments[2];
  const size_t block_size = arguments[3];
  std::string volume;
  while (volume.size() < block_count * block_size) volume += generate_document(volume.size(), 12);
  volume.resize(block_count * block_size);

  std::vector<Destination> destinations(arguments[1]);
  std::vector<std::jthread> uploaders =
      start_threads(destinations.size(), [&](size_t index) { destinations[index].send_uploads(); });
  BoundedQueue<size_t> block_indexes(2 * arguments[0]);
  std::vector<std::jthread> compressors = start_threads(arguments[0], [&](size_t /*thread_index*/) {
    while (const std::optional<size_t> index = block_indexes.pop_item()) {
      const std::string bytes =
          compress_block(std::string_view(volume).substr(*index * block_size, block_size));
      for (const size_t offset : {0, 1}) {
        destinations[(*index + offset) % destinations.size()].uploads.push_item({*index, bytes});
      }
    }
  });
  for (size_t index = 0; index < block_count; ++index) block_indexes.push_item(index);
  block_indexes.close_queue();
  compressors.clear();
  for (Destination& destination : destinations) destination.uploads.close_queue();
  uploaders.clear();

  // The first server is lost.
  Objects objects;
  for (size_t index = 1; index < destinations.size(); ++index) {
    objects.merge(destinations[index].objects.get());
  }
  std::string restored;
  for (const auto& [index, bytes] : objects) restored += decompress_block(bytes);
  assert(restored == volume);
}
