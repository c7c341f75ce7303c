// Main renders images and a thread pool blurs them. Every task must run before the pool's
// destructor returns, and blurring must preserve an image's total brightness.
// Usage: thread_pool_test THREADS IMAGES ROWS_PER_IMAGE
#include <cassert>
#include <cmath>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <numeric>
#include <queue>
#include <string>
#include <thread>
#include <vector>

namespace {

constexpr size_t kImageWidth = 512;
using Image = std::vector<float>;

class ThreadPool {
 public:
  explicit ThreadPool(size_t thread_count) {
    while (workers_.size() < thread_count) workers_.emplace_back(&ThreadPool::run_tasks, this);
  }

  ~ThreadPool() {
    {
      const std::lock_guard lock(mutex_);
      is_stopping_ = true;
    }
    has_work_.notify_all();
    for (std::thread& worker : workers_) worker.join();
  }

  void post_task(std::function<void()> task) {
    const std::lock_guard lock(mutex_);
    tasks_.push(std::move(task));
    has_work_.notify_one();
  }

 private:
  void run_tasks() {
    while (true) {
      std::unique_lock lock(mutex_);
      has_work_.wait(lock, [this] { return is_stopping_ || !tasks_.empty(); });
      if (tasks_.empty()) return;
      const std::function<void()> task = std::move(tasks_.front());
      tasks_.pop();
      lock.unlock();
      task();
    }
  }

  std::mutex mutex_;
  std::condition_variable has_work_;
  std::queue<std::function<void()>> tasks_;
  bool is_stopping_ = false;
  std::vector<std::thread> workers_;
};

Image render_image(size_t frame, size_t row_count) {
  Image image(row_count * kImageWidth);
  for (size_t index = 0; index < image.size(); ++index) {
    image[index] = static_cast<float>(((index / kImageWidth) ^ (index + frame)) % 256);
  }
  return image;
}

// Applies a three-tap filter to pixels that are `stride` apart, wrapping around at the ends.
Image blur_image(const Image& image, size_t stride) {
  const size_t size = image.size();
  Image result(size);
  for (size_t index = 0; index < size; ++index) {
    const float neighbor_sum =
        image[(index + stride) % size] + image[(index + size - stride) % size];
    result[index] = 0.5F * image[index] + 0.25F * neighbor_sum;
  }
  return result;
}

double sum_pixels(const Image& image) { return std::accumulate(image.begin(), image.end(), 0.0); }

}  // namespace

int main(int argc, char** argv) {
  assert(argc == 4);
  std::vector<double> brightness_ratios(std::stoi(argv[2]));
  const size_t row_count = std::stoi(argv[3]);
  {
    ThreadPool pool(std::stoi(argv[1]));
    for (size_t frame = 0; frame < brightness_ratios.size(); ++frame) {
      pool.post_task([&ratio = brightness_ratios[frame], image = render_image(frame, row_count)] {
        ratio = sum_pixels(blur_image(blur_image(image, 1), kImageWidth)) / sum_pixels(image);
      });
    }
  }
  for (const double ratio : brightness_ratios) assert(std::abs(ratio - 1) < 1e-6);
}
