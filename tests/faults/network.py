"""One network namespace per node, joined by a bridge in the caller's namespace."""

import subprocess
from collections import Counter

CLIENT_NAME = "client"
UNUSED_MAC_ADDRESS = "02:00:00:00:00:00"


class Network:
    """Requires private network and mount namespaces, whose end removes everything."""

    def __init__(self, node_names):
        names = [CLIENT_NAME, *node_names]
        self.addresses = {name: f"192.0.2.{index}" for index, name in enumerate(names, start=1)}
        self._block_counts = Counter()
        subprocess.run(["mount", "--mkdir", "-t", "tmpfs", "tmpfs", "/run/netns"], check=True)
        self._configure(
            CLIENT_NAME,
            "link set lo up",
            "link add switch up type bridge",
            f"address add {self.addresses[CLIENT_NAME]}/24 dev switch",
        )
        for name in node_names:
            self._configure(
                CLIENT_NAME,
                f"netns add {name}",
                f"link add {name} up master switch type veth peer name eth0 netns {name}",
            )
            address = f"address add {self.addresses[name]}/24 dev eth0"
            self._configure(name, "link set lo up", "link set eth0 up", address)

    def get_command_prefix(self, name):
        return [] if name == CLIENT_NAME else ["nsenter", f"--net=/run/netns/{name}"]

    def block_links(self, links):
        """Silently drops the packets of each (source, destination) pair. Calls may overlap."""
        for source, destination in links:
            self._block_counts[source, destination] += 1
            neighbour = f"{self.addresses[destination]} lladdr {UNUSED_MAC_ADDRESS}"
            self._configure(source, f"neighbour replace {neighbour} dev {_get_device(source)}")

    def unblock_links(self, links):
        for source, destination in links:
            self._block_counts[source, destination] -= 1
            if self._block_counts[source, destination] == 0:
                address = self.addresses[destination]
                self._configure(source, f"neighbour delete {address} dev {_get_device(source)}")

    def list_crossing_links(self, side):
        """Returns the links in both directions between the names in `side` and all others."""
        links = [(name, other) for name in side for other in self.addresses if other not in side]
        return links + [(destination, source) for source, destination in links]

    def _configure(self, name, *ip_commands):
        command = [*self.get_command_prefix(name), "ip", "-batch", "-"]
        subprocess.run(command, input="\n".join(ip_commands), text=True, check=True)


def _get_device(name):
    return "switch" if name == CLIENT_NAME else "eth0"
