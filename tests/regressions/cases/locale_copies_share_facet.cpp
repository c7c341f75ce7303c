// A correct program: each thread uses and destroys its own copy of a locale. The copies share a
// facet, whose reference count libstdc++ changes atomically. With FIXED, one copy outlives both
// uses.
#include <cassert>
#include <locale>
#include <sstream>
#include <thread>

struct GroupedDigits : std::numpunct<char> {
  char do_thousands_sep() const override { return separator; }
  std::string do_grouping() const override { return "\3"; }
  char separator = ',';
};

void check_format(const std::locale& locale) {
  assert(std::use_facet<std::numpunct<char>>(locale).thousands_sep() == ',');
}

int main() {
  std::thread worker;
  {
    const std::locale locale(std::locale::classic(), new GroupedDigits);
    worker = std::thread(check_format, locale);
    check_format(locale);
#ifdef FIXED
    worker.join();
#endif
  }
  if (worker.joinable()) worker.join();
}
