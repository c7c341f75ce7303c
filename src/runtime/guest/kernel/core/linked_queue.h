#pragma once

#include <cstdint>
#include <utility>

namespace heddle::runtime {

// A FIFO queue of nodes that the member `kNext` links.
template <typename Node, Node* Node::*kNext = &Node::next>
class LinkedQueue {
 public:
  uint64_t size() const { return size_; }
  // These two return null if the queue is empty.
  Node* get_first() const { return size_ != 0 ? first_ : nullptr; }
  Node* pop_node() {
    if (size_ == 0) return nullptr;
    --size_;
    return std::exchange(first_, first_->*kNext);
  }
  void push_node(Node& node) {
    (size_++ == 0 ? first_ : last_->*kNext) = &node;
    last_ = &node;
  }

 private:
  Node* first_ = nullptr;
  Node* last_ = nullptr;
  uint64_t size_ = 0;
};

}  // namespace heddle::runtime
