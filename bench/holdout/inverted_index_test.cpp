// Threads tokenize documents and add them to a shared inverted index. A document must be searchable
// as soon as it has been added.
// Usage: inverted_index_test THREADS DOCUMENTS WORDS_PER_DOCUMENT
#include <cassert>
#include <map>
#include <mutex>
#include <random>
#include <shared_mutex>
#include <string>
#include <thread>
#include <unordered_map>
#include <vector>

namespace {

class InvertedIndex {
 public:
  // Each word of `text` is followed by one space.
  void add_document(int document, const std::string& text) {
    std::unordered_map<std::string, int> frequencies;
    for (size_t begin = 0, end = 0; begin < text.size(); begin = end + 1) {
      end = text.find(' ', begin);
      ++frequencies[text.substr(begin, end - begin)];
    }
    const std::unique_lock lock(mutex_);
    for (const auto& [word, frequency] : frequencies) postings_[word][document] = frequency;
  }

  bool contains_word(int document, const std::string& word) const {
    const std::shared_lock lock(mutex_);
    const auto entry = postings_.find(word);
    return entry != postings_.end() && entry->second.contains(document);
  }

  int count_words() const {
    const std::shared_lock lock(mutex_);
    int word_count = 0;
    for (const auto& [word, frequencies] : postings_) {
      for (const auto& [document, frequency] : frequencies) word_count += frequency;
    }
    return word_count;
  }

 private:
  mutable std::shared_mutex mutex_;
  std::unordered_map<std::string, std::map<int, int>> postings_;
};

std::string generate_document(int seed, int word_count) {
  std::mt19937 random(seed);
  std::geometric_distribution<int> ranks(0.002);
  std::string text;
  for (int index = 0; index < word_count; ++index)
    text += "w" + std::to_string(ranks(random)) + " ";
  return text;
}

}  // namespace

int main(int argc, char** argv) {
  assert(argc == 4);
  std::vector<std::thread> indexers(std::stoi(argv[1]));
  const int document_count = std::stoi(argv[2]);
  const int words_per_document = std::stoi(argv[3]);

  InvertedIndex index;
  const auto index_documents = [&](int first_document) {
    for (int document = first_document; document < document_count; document += indexers.size()) {
      const std::string text = generate_document(document, words_per_document);
      index.add_document(document, text);
      assert(index.contains_word(document, text.substr(0, text.find(' '))));
    }
  };
  for (int count = 0; std::thread & indexer : indexers)
    indexer = std::thread(index_documents, count++);
  for (std::thread& indexer : indexers) indexer.join();
  assert(index.count_words() == document_count * words_per_document);
}
