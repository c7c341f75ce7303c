// The first argument selects a data race on a wide stream, or the legal use of std::wcout.
#include <iostream>
#include <sstream>

#include "test_threads.h"

static char mode;
static std::wstringstream stream(L"1 2");
static long number;
static std::wstring line;
static volatile long observed;

static void use_stream() {
  if (mode == 'c') stream.clear();
  if (mode == 's') stream.get();
  if (mode == 'n') stream >> number;
  if (mode == 'l') std::getline(stream, line);
  if (mode == 'w' && std::wcout.good()) std::wcout << std::hex << 10 << std::endl;
}

static void use_stream_or_target() {
  if (mode == 'n' || mode == 'l') {
    observed = number + static_cast<long>(line.size());
  } else {
    use_stream();
  }
}

int main(int /*argument_count*/, char** arguments) {
  mode = *arguments[1];
  RUN_THREADS(use_stream, use_stream_or_target);
}
