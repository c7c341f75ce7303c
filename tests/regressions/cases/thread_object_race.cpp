// One thread asks whether the worker is joinable while main joins it.
#include <thread>

bool is_running;

int main() {
  std::thread worker([] {});
  std::thread monitor([&] { is_running = worker.joinable(); });
#ifdef FIXED
  monitor.join();
#endif
#ifdef CONTROL
  std::thread(std::move(worker)).join();
#else
  worker.join();
#endif
  if (monitor.joinable()) monitor.join();
}
