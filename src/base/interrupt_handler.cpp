#include "base/interrupt_handler.h"

#include <semaphore.h>

#include <condition_variable>
#include <csignal>

namespace heddle {
namespace {

// timeout(1) signals the process and then its group, which must count as one interrupt.
constexpr std::chrono::seconds kRepeatedSignalWindow(1);

sem_t interrupt_semaphore;

void set_interrupt_disposition(sighandler_t handler) {
  std::signal(SIGINT, handler);
  std::signal(SIGTERM, handler);
}

}  // namespace

InterruptHandler::InterruptHandler(EventLoop& loop, EventLoop::Task on_interrupt) {
  sem_init(&interrupt_semaphore, 0, 0);
  set_interrupt_disposition([](int) { sem_post(&interrupt_semaphore); });
  thread_ = std::jthread([&loop, on_interrupt = std::move(on_interrupt)](std::stop_token stop) {
    while (sem_wait(&interrupt_semaphore) != 0) {
    }
    if (stop.stop_requested()) return;
    loop.post_task(0, [stop, on_interrupt] {
      if (!stop.stop_requested()) on_interrupt();
    });
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any().wait_for(lock, stop, kRepeatedSignalWindow, [] { return false; });
    set_interrupt_disposition(SIG_DFL);
  });
}

InterruptHandler::~InterruptHandler() {
  set_interrupt_disposition(SIG_DFL);
  thread_.request_stop();
  sem_post(&interrupt_semaphore);
}

}  // namespace heddle
