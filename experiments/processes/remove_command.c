// Replaces system, popen and pclose for the only command that NuRaft's fixtures run: `rm` with
// patterns. Linked into a test, it shows the result that the test would have if commands worked.
// Any other command aborts. Directories are not removed.
//
//   heddle-cc -O1 -c remove_command.c, then add remove_command.o to the test's link command

#include <glob.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int system(const char* command) {
  if (strncmp(command, "rm ", 3) != 0) abort();
  char* words = strdup(command + 3);
  char* remainder = words;
  for (char* word; (word = strsep(&remainder, " ")) != NULL && strcmp(word, "2>") != 0;) {
    glob_t matches;
    if (word[0] == '-' || glob(word, 0, NULL, &matches) != 0) continue;
    for (size_t index = 0; index < matches.gl_pathc; ++index) unlink(matches.gl_pathv[index]);
    globfree(&matches);
  }
  free(words);
  return 0;
}

FILE* popen(const char* command, const char* mode) {
  system(command);
  return fopen("/dev/null", mode);
}

int pclose(FILE* stream) { return fclose(stream); }
