// Agents send samples in a line protocol to a time-series store. An aggregator summarizes them per
// series and window, and seals a window once the watermarks of all agents have passed it. An
// archiver stores the sealed windows, which must be in order and have every sample exactly once.
#include <algorithm>
#include <charconv>
#include <map>
#include <string_view>

#include "support.h"

constexpr size_t kWindowSeconds = 60;
constexpr size_t kScrapeIntervalSeconds = 15;

struct Summary {
  size_t count = 0;
  size_t sum = 0;
  size_t maximum = 0;

  bool operator==(const Summary&) const = default;
};

using Window = std::map<std::string, Summary>;
// The key is the window's start in seconds.
using Windows = std::map<size_t, Window>;

struct Scrape {
  size_t agent;
  // Later scrapes of `agent` have no sample before this time.
  size_t watermark_seconds;
  std::string lines;
};

static std::string_view consume_field(std::string_view& input, char separator) {
  const std::string_view field = input.substr(0, input.find(separator));
  input.remove_prefix(field.size() + 1);
  return field;
}

static size_t parse_number(std::string_view text) {
  size_t number = 0;
  const auto result = std::from_chars(text.data(), text.data() + text.size(), number);
  assert(result.ec == std::errc());
  return number;
}

static void aggregate_lines(std::string_view lines, Windows& windows) {
  while (!lines.empty()) {
    const std::string series(consume_field(lines, ' '));
    const size_t value = parse_number(consume_field(lines, ' '));
    const size_t seconds = parse_number(consume_field(lines, '\n'));
    Summary& summary = windows[seconds - seconds % kWindowSeconds][series];
    ++summary.count;
    summary.sum += value;
    summary.maximum = std::max(summary.maximum, value);
  }
}

static std::string generate_lines(std::mt19937_64& random, size_t seconds, size_t series_count) {
  std::string lines;
  for (size_t series = 0; series < series_count; ++series) {
    lines += "write_latency_us,volume=" + format_name("volume", series) + ' ';
    lines += std::to_string(random() % 50000) + ' ';
    lines += std::to_string(seconds + random() % kScrapeIntervalSeconds) + '\n';
  }
  return lines;
}

static void run_aggregator(size_t agent_count, Mailbox<Scrape>& scrapes,
                           Mailbox<std::pair<size_t, Window>>& sealed_windows) {
  Windows open_windows;
  std::vector<size_t> watermarks(agent_count);
  const auto seal_first_window = [&] {
    auto node = open_windows.extract(open_windows.begin());
    sealed_windows.post_message({node.key(), std::move(node.mapped())});
  };
  while (const auto scrape = scrapes.take_message()) {
    aggregate_lines(scrape->lines, open_windows);
    watermarks[scrape->agent] = scrape->watermark_seconds;
    const size_t watermark = std::ranges::min(watermarks);
    while (!open_windows.empty() && open_windows.begin()->first + kWindowSeconds <= watermark) {
      seal_first_window();
    }
  }
  while (!open_windows.empty()) seal_first_window();
  sealed_windows.close_mailbox();
}

int main(int argc, char** argv) {
  const auto arguments = parse_arguments<3>(argc, argv, "AGENTS SCRAPES SERIES");
  const size_t agent_count = arguments[0];

  Mailbox<Scrape> scrapes;
  Mailbox<std::pair<size_t, Window>> sealed_windows;
  Windows archive;
  std::thread aggregator([&] { run_aggregator(agent_count, scrapes, sealed_windows); });
  std::thread archiver([&] {
    while (auto window = sealed_windows.take_message()) {
      assert(archive.empty() || archive.rbegin()->first < window->first);
      archive.insert(std::move(*window));
    }
  });

  std::vector<std::string> sent_lines(agent_count);
  run_threads(agent_count, [&](size_t agent) {
    std::mt19937_64 random(agent);
    for (size_t index = 0; index < arguments[1]; ++index) {
      const size_t seconds = index * kScrapeIntervalSeconds;
      std::string lines = generate_lines(random, seconds, arguments[2]);
      sent_lines[agent] += lines;
      scrapes.post_message({agent, seconds + kScrapeIntervalSeconds, std::move(lines)});
    }
  });
  scrapes.close_mailbox();
  aggregator.join();
  archiver.join();

  Windows expected_archive;
  for (const std::string& lines : sent_lines) aggregate_lines(lines, expected_archive);
  assert(archive == expected_archive);
}
