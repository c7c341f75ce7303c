// One side of each race is inside libstdc++.so.
// bound: 0
// flags: -std=c++17
// outcomes: data_race
#include <list>
#include <set>
#include <sstream>
#include <string>

#include "test_threads.h"

std::string text = "abc";
std::set<int> numbers{1, 2};
std::list<int> items{1, 2};
std::ostringstream stream;
volatile long result;

static void modify_objects() {
  stream << 1;                                        // finding
  numbers.insert(3);                                  // finding
  items.splice(items.begin(), items, --items.end());  // finding
  text.resize(1);                                     // finding
}

static void use_objects() {
  stream << 2;                  // finding
  result = *++numbers.begin();  // finding
  result = items.front();       // finding
  result = text.find('c');      // finding
}

int main() { RUN_THREADS(modify_objects, use_objects); }
