// The network interfaces, services, CPUs and optional devices of the model's machine.
// fallback: one thread
#include <assert.h>
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <netdb.h>
#include <stdio.h>
#include <string.h>

static void check_interfaces(void) {
  struct ifaddrs* entries;
  assert(getifaddrs(&entries) == 0 && strcmp(entries->ifa_name, "lo") == 0);
  assert(((struct sockaddr_in*)entries->ifa_addr)->sin_addr.s_addr == htonl(INADDR_LOOPBACK));
  assert(entries->ifa_next->ifa_addr->sa_family == AF_INET6 && !entries->ifa_next->ifa_next);
  freeifaddrs(entries);
  struct if_nameindex* names = if_nameindex();
  char name[IF_NAMESIZE];
  assert(strcmp(if_indextoname(names[0].if_index, name), "lo") == 0 && names[1].if_name == NULL);
  assert(if_nametoindex("lo") == names[0].if_index && if_nametoindex("eth0") == 0);
  if_freenameindex(names);
}

static int count_cpu_directories(void) {
  DIR* directory = opendir("/sys/devices/system/cpu");
  int count = 0, number;
  for (const struct dirent* entry; (entry = readdir(directory)) != NULL;)
    count += entry->d_type == DT_DIR && sscanf(entry->d_name, "cpu%d", &number) == 1;
  closedir(directory);
  return count;
}

int main(void) {
  check_interfaces();
  assert(getservbyname("http", "tcp")->s_port == htons(80));
  assert(count_cpu_directories() == 8);
  assert(open("/dev/vsock", O_RDONLY) == -1 && errno == ENOENT);
}
