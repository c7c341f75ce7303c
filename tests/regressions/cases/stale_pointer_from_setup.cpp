// A follower keeps a raw pointer to a configuration that is replaced before the first thread
// starts.
#include <memory>
#include <mutex>
#include <thread>

static std::mutex mutex;
std::unique_ptr<long> configuration;
long observed_term;

static void set_configuration(long term) {
  const std::lock_guard lock(mutex);
  configuration = std::make_unique<long>(term);
}

int main() {
#ifdef CONTROL
  std::thread([] {}).join();
#endif
  set_configuration(1);
  const long* cached_term = configuration.get();
  set_configuration(2);
  set_configuration(3);
#ifdef FIXED
  cached_term = configuration.get();
#endif
  std::thread([cached_term] { observed_term = *cached_term; }).join();
}
