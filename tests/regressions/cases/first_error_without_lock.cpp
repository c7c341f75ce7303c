// Two threads store their error in one exception_ptr without a lock.
#include <exception>
#include <thread>
std::exception_ptr first_error;
void replicate_entry() {
  try {
    throw 1;
  } catch (...) {
    if (!first_error) first_error = std::current_exception();
  }
}
int main() {
  std::thread worker(replicate_entry);
  replicate_entry();
  worker.join();
}
