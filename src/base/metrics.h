// Prometheus metrics of this process. Thread-safe. Objects with the same name share one series.
//
//   Counter stored_chunks_{"heddle_storage_chunks_total", "Chunks stored."};
#pragma once

#include <string>

namespace prometheus {
class Counter;
class Gauge;
class Histogram;
}  // namespace prometheus

namespace heddle {

class Counter {
 public:
  Counter(const std::string& name, const std::string& help);
  void add_value(double amount = 1) const;

 private:
  prometheus::Counter* series_;
};

class Gauge {
 public:
  Gauge(const std::string& name, const std::string& help);
  void set_value(double value) const;

 private:
  prometheus::Gauge* series_;
};

// Has buckets from 1 ms to 10 s.
class LatencyHistogram {
 public:
  LatencyHistogram(const std::string& name, const std::string& help);
  void observe_seconds(double seconds) const;

 private:
  prometheus::Histogram* series_;
};

// Returns all metrics in the Prometheus text format.
std::string format_metrics();

}  // namespace heddle
