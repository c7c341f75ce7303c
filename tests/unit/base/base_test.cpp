#include <gtest/gtest.h>

#include <latch>

#include "base/duration.h"
#include "base/file.h"
#include "base/hash.h"
#include "base/metrics.h"
#include "base/subprocess.h"
#include "base/system_event_loop.h"
#include "base/text.h"

namespace heddle {
namespace {

TEST(Duration, ParsesUnitsAndSums) {
  EXPECT_EQ(parse_duration_ms("500ms"), 500);
  EXPECT_EQ(parse_duration_ms("90s"), 90'000);
  EXPECT_EQ(parse_duration_ms("1.5h"), 5'400'000);
  EXPECT_EQ(parse_duration_ms("1h30m"), 5'400'000);
  EXPECT_EQ(parse_duration_ms("30d"), 2'592'000'000);
  for (const int64_t duration_ms : {400, 725'000, 11'520'000, 90'000'000}) {
    EXPECT_EQ(parse_duration_ms(format_duration(duration_ms)), duration_ms);
  }
}

TEST(Duration, RejectsMalformedText) {
  for (const char* text : {"", "90", "s", "0s", "-5s", "1h30", "5 s", "nans", "infs", "99999d"}) {
    EXPECT_THROW(parse_duration_ms(text), Error) << text;
  }
}

TEST(Text, EscapesControlCharactersAndInvalidUtf8) {
  EXPECT_EQ(escape_terminal_text("größe 日本"), "größe 日本");
  EXPECT_EQ(escape_terminal_text("\x1b[2J\n\xc2\x9b\xff"), "\\x1b[2J\\x0a\\xc2\\x9b\\xff");
  EXPECT_EQ(escape_terminal_lines("a\tb\r\n\xe6\x97"), "a\tb\\x0d\n\\xe6\\x97");
}

TEST(Text, QuotedArgumentSurvivesTheShell) {
  for (const std::string argument :
       {"", "plain", "a b", "it's", "$HOME *", "a\\n\n\033f", "é\xff"}) {
    const std::string script = "printf '<%s>' " + quote_shell_argument(argument);
    EXPECT_EQ(capture_process_output({{"bash", "-c", script}}).output, "<" + argument + ">");
  }
}

TEST(Text, QuotedPrintableArgumentSurvivesAPosixShell) {
  const std::string script = "printf %s " + quote_shell_argument("it's a\\n");
  EXPECT_EQ(capture_process_output({{"dash", "-c", script}}).output, "it's a\\n");
}

TEST(Text, GroupsDigits) {
  EXPECT_EQ(format_count(999), "999");
  EXPECT_EQ(format_count(100'000), "100,000");
  EXPECT_EQ(format_count(1'234'567), "1,234,567");
}

TEST(Hash, MatchesTheSha256TestVector) {
  EXPECT_EQ(compute_content_hash("abc"),
            "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
}

TEST(File, ReadEnforcesTheSizeLimit) {
  const TemporaryDirectory directory;
  const auto path = directory.get_path() / "file";
  write_file_durably(path, "12345");
  EXPECT_EQ(read_file(path, 5), "12345");
  EXPECT_THROW(read_file(path, 4), Error);
}

TEST(Subprocess, ReportsExitCodesAndMissingPrograms) {
  EXPECT_EQ(capture_process_output({{"sh", "-c", "exit 7"}}).exit_code, 7);
  EXPECT_EQ(capture_process_output({{"sh", "-c", "kill -TERM $$"}}).exit_code, 143);
  EXPECT_THROW(spawn_process({{"/nonexistent/program"}}), Error);
}

TEST(Metrics, ObjectsWithOneNameShareASeries) {
  Counter("test_events_total", "Events.").add_value(2);
  Counter("test_events_total", "Events.").add_value();
  EXPECT_NE(format_metrics().find("\ntest_events_total 3\n"), std::string::npos);
}

TEST(SystemEventLoop, RunsTasksInOrderOfDueTime) {
  SystemEventLoop loop;
  std::string order;
  loop.post_task(3'600'000, [&] { order += 'x'; });
  loop.post_task(0, [&] { order += 'a'; });
  loop.post_task(0, [&] { order += 'b'; });
  loop.post_task(5, [&] { order += 'c'; });
  loop.run_until([&] { return order.size() == 3; });
  EXPECT_EQ(order, "abc");
}

TEST(SystemEventLoop, RunsBlockingTasksConcurrently) {
  constexpr int kTaskCount = 16;
  std::latch all_started(kTaskCount);
  SystemEventLoop loop;
  int done_count = 0;
  for (int index = 0; index < kTaskCount; ++index) {
    loop.run_blocking_task([&] { all_started.arrive_and_wait(); }, [&] { ++done_count; });
  }
  loop.run_until([&] { return done_count == kTaskCount; });
  EXPECT_TRUE(all_started.try_wait());
}

}  // namespace
}  // namespace heddle
