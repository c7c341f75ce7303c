// A correct program that replaces malloc, as glibc's manual permits and as jemalloc and mimalloc
// do. With FIXED, the functions have other names, so the dynamic loader does not call them.
#include <pthread.h>
#include <stdatomic.h>
#include <stddef.h>
#include <string.h>

#ifdef FIXED
#define malloc arena_malloc
#define calloc arena_calloc
#define realloc arena_realloc
#define free arena_free
#endif

static _Alignas(16) char arena[1 << 20];
static atomic_size_t used_size;

void* malloc(size_t size) {
  size_t* header = (size_t*)(arena + atomic_fetch_add(&used_size, (size + 31) / 16 * 16));
  header[0] = size;
  return header + 2;
}

void free(void* block) {}

// No block is reused, so a new one has only zeros.
void* calloc(size_t count, size_t size) { return malloc(count * size); }

void* realloc(void* block, size_t size) {
  void* moved = malloc(size);
  const size_t old_size = block != NULL ? ((size_t*)block)[-2] : 0;
  if (block != NULL) memcpy(moved, block, old_size < size ? old_size : size);
  return moved;
}

static void* allocate_block(void* argument) { return malloc(8); }

int main(void) {
  pthread_t thread;
  pthread_create(&thread, NULL, allocate_block, NULL);
  void* own_block = allocate_block(NULL);
  void* other_block;
  pthread_join(thread, &other_block);
  return own_block == other_block;
}
