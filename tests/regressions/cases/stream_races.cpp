// Each VARIANT has a data race between main and the worker. CONTROL writes a plain variable too.
#include <fstream>
#include <sstream>
#include <string>
#include <thread>
std::ofstream log_file;
std::string leader_name;
long term;
long observed;
void open_log_once() {
  if (!log_file.is_open()) log_file.open("/tmp/log");
}
int main() {
  std::thread worker([] {
    std::istringstream metadata("12\n");
    if (VARIANT == 1) metadata >> term;
    if (VARIANT == 2) std::getline(metadata, leader_name);
    if (VARIANT == 3) open_log_once();
#ifdef CONTROL
    term = 12;
    leader_name = "12";
#endif
  });
  if (VARIANT == 1) observed = term;
  if (VARIANT == 2) observed = leader_name.empty();
  if (VARIANT == 3) open_log_once();
  worker.join();
}
