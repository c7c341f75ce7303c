// On a rare schedule a thread traverses a cyclic list forever, without a visible operation.
// bound: 1
// outcomes: pass hang
// minimum_preemptions: 1
#include "test_threads.h"

struct Node {
  struct Node* volatile next;
};
static struct Node node = {&node};
static struct Node* _Atomic head;

static void publish_node(void) {
  head = &node;
  head = NULL;
}

static void traverse_list(void) {
  for (struct Node* current = head; current != NULL; current = current->next) {
  }
}

int main(void) { RUN_THREADS(publish_node, traverse_list); }
