// Each temporary could get the joined thread's block.
#include <pthread.h>
#include <stdlib.h>
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static void* free_block(void* block) {
  free(block);
  return 0;
}
int main(int argc, char** argv) {
  pthread_t thread;
  pthread_create(&thread, 0, free_block, argc > 1 ? 0 : malloc(40));
  pthread_join(thread, 0);
  for (int index = 0; index < 500; ++index) {
    pthread_mutex_lock(&mutex);
    char* volatile temporary = malloc(40);
    free(temporary);
    pthread_mutex_unlock(&mutex);
  }
}
