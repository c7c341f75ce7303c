"""The connections of a closed listener keep its port, as on Linux."""

import subprocess

import pytest

from support.compiler import compile_text
from support.executors import collect_exit_codes

# Each character of the argument is an action. The exit code tells whether the port is then in use.
SOURCE = """#include <errno.h>
    #include <netinet/in.h>
    #include <string.h>
    #include <unistd.h>
    #include "test_threads.h"
    static int create_socket(int reuses_address) {
      const int descriptor = socket(AF_INET, SOCK_STREAM, 0);
      setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &reuses_address, sizeof reuses_address);
      return descriptor;
    }
    int main(int argument_count, char** arguments) {
      const int reuses_address = strchr(arguments[1], 'r') != NULL;
      struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
      socklen_t size = sizeof address;
      const int listener = create_socket(reuses_address), client = create_socket(0);
      assert(bind(listener, (void*)&address, size) == 0 && listen(listener, 1) == 0);
      getsockname(listener, (void*)&address, &size);
      assert(connect(client, (void*)&address, size) == 0);
      const int server = accept(listener, NULL, NULL);
      close(listener);
      for (char* action = arguments[1]; *action != 0; ++action, usleep(10000)) {
        if (*action == 's') close(server);
        if (*action == 'c') close(client);
        if (*action == 'w' || *action == 'n') write(server, "a", 1);
        if (*action == 'n') assert(recv(client, &(char){0}, 1, MSG_DONTWAIT) == 1);
        if (*action == 'm') sleep(61);
      }
      return bind(create_socket(reuses_address), (void*)&address, size) != 0;
    }"""


@pytest.mark.parametrize(
    ("actions", "is_in_use"),
    [("w", 1), ("sc", 1), ("cs", 0), ("rsc", 0), ("wsc", 0), ("scm", 0)],
    ids=["open", "time_wait", "client_first", "reuse", "reset", "after_one_minute"],
)
def test_port_of_a_closed_listener(client, actions, is_in_use):
    binary = compile_text(SOURCE)
    assert collect_exit_codes(client.explore_program(binary, actions).list_records()) == {is_in_use}
    if "m" not in actions:
        native_binary = compile_text(SOURCE, instrument=False)
        assert subprocess.run([native_binary, actions]).returncode == is_in_use


@pytest.mark.xfail(reason="TCP data arrives at once")
def test_sent_byte_may_arrive_late(client):
    assert client.explore_program(compile_text(SOURCE), "ncs").exit_code == 1
