// A command inherits the directory, the umask, the environment and the open files. Its own changes
// of the first three do not reach the program.
#include <assert.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

int main(void) {
  assert(system(NULL) != 0);
  assert(mkdir("inner", 0700) == 0 && chdir("inner") == 0);
  umask(077);
  setenv("WORD", "two", 1);
  const int descriptor = open("log", O_RDWR | O_CREAT, 0600);
  assert(descriptor == 3 && open("log", O_RDONLY | O_CLOEXEC) == 4);
  assert(write(descriptor, "one ", 4) == 4);
  const char* mapping = mmap(NULL, 4096, PROT_READ, MAP_SHARED, descriptor, 0);

  assert(system("printf $WORD >&3 && touch new && rm log && cd .. && umask 0") == 0);
  assert(system("cat <&4") != 0);

  struct stat status;
  assert(stat("new", &status) == 0 && (status.st_mode & 0777) == 0600 && umask(0) == 077);
  assert(fstat(descriptor, &status) == 0 && status.st_nlink == 0);
  assert(lseek(descriptor, 0, SEEK_CUR) == 7 && strcmp(mapping, "one two") == 0);
}
