#include "base/metrics.h"

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

namespace heddle {
namespace {

prometheus::Registry& get_registry() {
  static prometheus::Registry registry;
  return registry;
}

template <typename Builder>
auto& register_family(Builder builder, const std::string& name, const std::string& help) {
  return builder.Name(name).Help(help).Register(get_registry());
}

prometheus::Histogram::BucketBoundaries get_latency_buckets() {
  return {0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10};
}

}  // namespace

Counter::Counter(const std::string& name, const std::string& help)
    : series_(&register_family(prometheus::BuildCounter(), name, help).Add({})) {}

void Counter::add_value(double amount) const { series_->Increment(amount); }

Gauge::Gauge(const std::string& name, const std::string& help)
    : series_(&register_family(prometheus::BuildGauge(), name, help).Add({})) {}

void Gauge::set_value(double value) const { series_->Set(value); }

LatencyHistogram::LatencyHistogram(const std::string& name, const std::string& help)
    : series_(&register_family(prometheus::BuildHistogram(), name, help)
                   .Add({}, get_latency_buckets())) {}

void LatencyHistogram::observe_seconds(double seconds) const { series_->Observe(seconds); }

std::string format_metrics() {
  return prometheus::TextSerializer().Serialize(get_registry().Collect());
}

}  // namespace heddle
