#pragma once

#include "runtime/host/support/undo_log.h"

namespace heddle::runtime {

// A singly linked list that a rollback of the undo log restores. Iteration starts at the newest
// element.
template <typename Value>
class UndoList {
  struct Node {
    Value value;
    const Node* next;
  };

 public:
  struct Iterator {
    const Node* node;

    const Value& operator*() const { return node->value; }
    void operator++() { node = node->next; }
    bool operator==(const Iterator&) const = default;
  };

  void push_front(UndoLog& undo_log, const Value& value) {
    Node* node = undo_log.allocate<Node>();
    *node = {value, first_};
    undo_log.modify(first_) = node;
  }

  bool contains(const Value& value) const {
    const Node* node = first_;
    while (node != nullptr && node->value != value) node = node->next;
    return node != nullptr;
  }

  bool empty() const { return first_ == nullptr; }
  Iterator begin() const { return {first_}; }
  Iterator end() const { return {nullptr}; }

 private:
  const Node* first_ = nullptr;
};

}  // namespace heddle::runtime
