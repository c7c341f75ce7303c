// A destructor changes the virtual table pointer while another thread makes a virtual call.
// outcomes: data_race
#include "test_threads.h"

pthread_t thread;

struct Base {
  virtual ~Base() { join_thread(thread); }
  virtual void run_task() {}
};
struct Derived : Base {
  void run_task() override {}
};
Base* object;

int main() {
  object = new Derived;
  thread = start_thread([] { object->run_task(); });
  delete object;
}
