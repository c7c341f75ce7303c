# An ordinary CMake and GoogleTest project that knows nothing of Heddle.
cmake_minimum_required(VERSION 3.14)
project(Tickets CXX)

find_package(Threads REQUIRED)
add_library(tickets src/ticket_counter.cpp)
add_library(Tickets::tickets ALIAS tickets)
target_include_directories(tickets PUBLIC include)
target_link_libraries(tickets PUBLIC Threads::Threads)

enable_testing()
add_subdirectory(tests)
