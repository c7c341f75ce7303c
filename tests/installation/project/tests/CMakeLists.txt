find_package(GTest REQUIRED)
add_executable(ticket_test ticket_test.cpp)
target_link_libraries(ticket_test PRIVATE Tickets::tickets GTest::gtest_main)
add_test(NAME ticket_test COMMAND ticket_test)
