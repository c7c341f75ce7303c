#include <gtest/gtest.h>
#include <sys/stat.h>

#include <set>

#include "base/error.h"
#include "base/file.h"
#include "base/hash.h"
#include "execution/program/instruction_scan.h"
#include "execution/program/manifest.h"
#include "execution/program/shared_libraries.h"
#include "execution/program/suppressions.h"

namespace heddle {
namespace {

using namespace std::string_view_literals;

Manifest make_manifest() {
  const std::string hash = compute_content_hash("content");
  return {.executable = {"queue test", hash},
          .libraries = {{"libc.so.6", hash}},
          .input_files = {{"../data/segment.bin", hash}},
          .arguments = {"--threads", "\xff"},
          .environment = {{"LOG_LEVEL", "error"}},
          .suppressions = {"race:get_size"},
          .uninstrumented_functions = {"count in libstats.so"},
          .monitored_code = {{"libz.so.1", "crc32 in libz.so.1", {0, UINT64_MAX}}}};
}

TEST(ManifestTest, EveryFieldRoundTripsAndChangesTheIdentity) {
  const std::vector<void (*)(Manifest&)> changes = {
      [](Manifest&) {},
      [](Manifest& manifest) { manifest.executable.hash = compute_content_hash("other"); },
      [](Manifest& manifest) { manifest.libraries[0].hash = compute_content_hash("other"); },
      [](Manifest& manifest) { manifest.input_files[0].name = "other"; },
      [](Manifest& manifest) { manifest.arguments.emplace_back(); },
      [](Manifest& manifest) { manifest.environment["LOG_LEVEL"] = "info"; },
      [](Manifest& manifest) { manifest.suppressions.clear(); },
      [](Manifest& manifest) { manifest.uninstrumented_functions.clear(); },
      [](Manifest& manifest) { ++manifest.monitored_code[0].boundaries[0]; },
      [](Manifest& manifest) { ++manifest.settings.max_step_accesses; },
      [](Manifest& manifest) { ++manifest.settings.max_steps; },
      [](Manifest& manifest) { ++manifest.settings.step_cpu_limit_ms; },
      [](Manifest& manifest) { ++manifest.settings.memory_limit_mib; },
      [](Manifest& manifest) { ++manifest.settings.max_output_bytes; },
      [](Manifest& manifest) { ++manifest.settings.max_spurious_events; },
      [](Manifest& manifest) { ++manifest.settings.max_loop_iterations; },
      [](Manifest& manifest) { ++manifest.settings.max_switch_step; },
      [](Manifest& manifest) { ++manifest.settings.skip_exit_code; },
      [](Manifest& manifest) { manifest.settings.expects_failure = true; },
      [](Manifest& manifest) { ++manifest.settings.cpu_count; },
      [](Manifest& manifest) { manifest.settings.race_check = false; }};
  std::set<std::string> identities;
  for (const auto change_field : changes) {
    Manifest manifest = make_manifest();
    change_field(manifest);
    EXPECT_EQ(decode_manifest(encode_manifest(manifest)), manifest);
    identities.insert(compute_program_identity(manifest));
  }
  EXPECT_EQ(identities.size(), changes.size());
}

TEST(ManifestTest, ListsEachHashOnce) { EXPECT_EQ(list_file_hashes(make_manifest()).size(), 1U); }

TEST(ManifestTest, RejectsNamesThatLeaveTheirDirectory) {
  for (const char* name : {"", ".", "..", "/", "//a", "/../a", "/heddle/a", "a/../../b", "a/"}) {
    Manifest manifest = make_manifest();
    manifest.input_files[0].name = name;
    EXPECT_THROW(decode_manifest(encode_manifest(manifest)), Error) << name;
  }
  Manifest manifest = make_manifest();
  manifest.libraries[0].name = "../libc.so.6";
  EXPECT_THROW(decode_manifest(encode_manifest(manifest)), Error);
  manifest = make_manifest();
  manifest.executable.hash = "../other";
  EXPECT_THROW(decode_manifest(encode_manifest(manifest)), Error);
}

TEST(ManifestTest, RejectsMalformedBytesAndOtherVersions) {
  EXPECT_THROW(decode_manifest("\xff\xff"), Error);
  const std::string format_version_99 = "\x08\x63";
  EXPECT_THROW(decode_manifest(encode_manifest(make_manifest()) + format_version_99), Error);
}

TEST(ManifestTest, AcceptsEarlierSemanticsVersionsOnly) {
  const std::string bytes = encode_manifest(make_manifest());
  const std::string semantics_version_1 = "\x10\x01";
  const std::string semantics_version_99 = "\x10\x63";
  Manifest expected = make_manifest();
  expected.semantics_version = 1;
  EXPECT_EQ(decode_manifest(bytes + semantics_version_1), expected);
  EXPECT_THROW(decode_manifest(bytes + semantics_version_99), Error);
}

TEST(InstructionScanTest, FindsLockPrefixesAndMemoryExchanges) {
  const auto code =
      "\x90"                  // nop
      "\xf0\x0f\xc1\x07"      // lock xadd [rdi], eax
      "\x48\x87\x07"          // xchg [rdi], rax
      "\xf0\x83\x0c\x24\x01"  // lock or dword [rsp], 1
      "\xf0\x83\x0f\x00"sv;   // lock or dword [rdi], 0
  const std::vector<MatchedInstruction> expected = {
      {1, "lock xadd"}, {5, "xchg"}, {8, "lock or"}, {13, "lock or"}};
  EXPECT_EQ(find_atomic_instructions(code), expected);
}

TEST(InstructionScanTest, IgnoresFencesRegisterExchangesAndImmediates) {
  const auto code =
      "\xf0\x48\x83\x0c\x24\x00"  // lock or qword [rsp], 0
      "\xf0\x83\x44\x24\xc0\x00"  // lock add dword [rsp - 64], 0
      "\x87\xd1"                  // xchg ecx, edx
      "\x91"                      // xchg ecx, eax
      "\xb8\xf0\x0f\xc1\x07"      // mov eax, 0x07c10ff0
      "\xf0"sv;                   // A truncated instruction.
  EXPECT_TRUE(find_atomic_instructions(code).empty());
}

TEST(InstructionScanTest, FindsAccessesThatNoHookModels) {
  const auto code =
      "\x89\x07"                         // mov [rdi], eax
      "\x0f\x1f\x80HDL\x01\xf3\xa6"      // A hook, and repe cmpsb
      "\x0f\x1f\x80HDL\x01\xf0\xff\x07"  // A hook, and lock inc dword [rdi]
      "\x89\x04\x24"                     // mov [rsp], eax
      "\x8d\x07"                         // lea eax, [rdi]
      "\x50"sv;                          // push rax
  const std::vector<MatchedInstruction> expected = {{0, "mov"}, {9, "cmpsb"}};
  EXPECT_EQ(find_unchecked_accesses(code), expected);
  EXPECT_TRUE(find_atomic_instructions(code).empty());
}

TEST(SuppressionTest, PatternsFollowThreadSanitizer) {
  EXPECT_TRUE(matches_pattern("Queue", "void Queue::push(int)"));
  EXPECT_TRUE(matches_pattern("^void*push*)$", "void Queue::push(int)"));
  EXPECT_TRUE(matches_pattern("operator[]", "Ring::operator[](int)"));
  EXPECT_FALSE(matches_pattern("^Queue", "void Queue::push(int)"));
  EXPECT_FALSE(matches_pattern("push$", "void Queue::push(int)"));
  EXPECT_FALSE(matches_pattern("p?sh", "push"));
  EXPECT_FALSE(matches_pattern("*", ""));
}

TEST(SuppressionTest, RulesMatchFunctionsFilesModulesAndVariables) {
  const std::vector<Frame> stack = {{"copy", "src/buffer.h", 3, "libbuffer.so"}, {"push"}};
  for (const char* rule :
       {"race:push", "race:buffer.h", "race:libbuffer", "race:^total$", "race_top:copy"}) {
    EXPECT_TRUE(matches_suppression(rule, stack, "total")) << rule;
  }
  for (const char* rule : {"race:pop", "race_top:push", "deadlock:push"}) {
    EXPECT_FALSE(matches_suppression(rule, stack, "total")) << rule;
  }
}

TEST(SuppressionTest, ParsesCommentsAndWindowsText) {
  const std::vector<std::string> expected = {"mutex:lock", "race:get size"};
  EXPECT_EQ(parse_suppressions("\xef\xbb\xbf# known\r\n\r\n  race:get size \r\nmutex:lock", "file"),
            expected);
  EXPECT_THROW(parse_suppressions("memory:allocate", "file"), Error);
  EXPECT_THROW(parse_suppressions("race:", "file"), Error);
}

TEST(SharedLibrariesTest, ALoaderThatHangsIsKilledAtTheTimeout) {
  const TemporaryDirectory directory;
  // The loader blocks when it opens the FIFO.
  const LibraryQuery query{.executable = directory.get_path() / "fifo",
                           .loader = "/lib64/ld-linux-x86-64.so.2",
                           .timeout_ms = 200};
  ASSERT_EQ(mkfifo(query.executable.c_str(), 0600), 0);
  try {
    list_shared_libraries(query);
    FAIL() << "the loader has ended";
  } catch (const Error& error) {
    EXPECT_NE(std::string_view(error.what()).find("has not listed the libraries"),
              std::string_view::npos)
        << error.what();
  }
}

}  // namespace
}  // namespace heddle
