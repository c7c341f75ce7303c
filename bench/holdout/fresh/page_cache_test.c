// Clients update the records of a heap file through a small page cache with clock eviction, while a
// checkpointer writes dirty pages back. Each page on disk has a checksum. At the end, the file must
// have every update.
#include <assert.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { kRecordCount = 2047, kFrameCount = 12, kMaxClientCount = 8, kCheckpointInterval = 8 };

struct Page {
  uint32_t checksum;
  uint32_t records[kRecordCount];
};

struct Frame {
  pthread_rwlock_t latch;  // Protects `page` and `is_dirty` while the frame is pinned.
  struct Page page;
  bool is_dirty;
  // table_mutex protects the rest.
  long page_number;  // -1 if the frame is empty.
  int pin_count;
  bool is_referenced;
};

static pthread_mutex_t table_mutex = PTHREAD_MUTEX_INITIALIZER;
static struct Frame frames[kFrameCount];
static int clock_hand;
static int descriptor;
static sem_t checkpoint_requests;
static long client_count, page_count, operation_count, update_count;
static uint32_t crc_table[256];

static uint32_t compute_checksum(const struct Page* page) {
  const uint8_t* bytes = (const uint8_t*)page->records;
  uint32_t crc = UINT32_MAX;
  for (size_t index = 0; index < sizeof page->records; ++index) {
    crc = crc_table[(crc ^ bytes[index]) & 0xff] ^ crc >> 8;
  }
  return ~crc;
}

static void write_page(struct Page* page, long number) {
  page->checksum = compute_checksum(page);
  const ssize_t size = pwrite(descriptor, page, sizeof *page, number * (off_t)sizeof *page);
  assert(size == sizeof *page);
}

static void read_page(struct Page* page, long number) {
  const ssize_t size = pread(descriptor, page, sizeof *page, number * (off_t)sizeof *page);
  assert(size == sizeof *page && page->checksum == compute_checksum(page));
}

static void clean_frame(struct Frame* frame) {
  if (frame->is_dirty) write_page(&frame->page, frame->page_number);
  frame->is_dirty = false;
}

// Each thread pins at most one frame, so there is always a victim.
static struct Frame* pin_page(long number) {
  pthread_mutex_lock(&table_mutex);
  struct Frame* frame = frames;
  while (frame < frames + kFrameCount && frame->page_number != number) ++frame;
  while (frame == frames + kFrameCount) {
    struct Frame* victim = &frames[clock_hand];
    clock_hand = (clock_hand + 1) % kFrameCount;
    if (victim->pin_count == 0 && !victim->is_referenced) {
      clean_frame(victim);
      read_page(&victim->page, number);
      victim->page_number = number;
      frame = victim;
    }
    victim->is_referenced = false;
  }
  ++frame->pin_count;
  frame->is_referenced = true;
  pthread_mutex_unlock(&table_mutex);
  return frame;
}

static void unpin_frame(struct Frame* frame) {
  pthread_mutex_lock(&table_mutex);
  --frame->pin_count;
  pthread_mutex_unlock(&table_mutex);
}

static void write_checkpoint(void) {
  for (struct Frame* frame = frames; frame < frames + kFrameCount; ++frame) {
    pthread_mutex_lock(&table_mutex);
    ++frame->pin_count;
    pthread_mutex_unlock(&table_mutex);
    pthread_rwlock_wrlock(&frame->latch);
    clean_frame(frame);
    pthread_rwlock_unlock(&frame->latch);
    unpin_frame(frame);
  }
}

static void* run_checkpointer(void* unused) {
  for (long index = 0; index < operation_count / kCheckpointInterval; ++index) {
    sem_wait(&checkpoint_requests);
    write_checkpoint();
  }
  return unused;
}

// Each update adds 1 to a record. Returns the number of updates through `argument`, which has the
// client's index.
static void* run_client(void* argument) {
  long* result = argument;
  const bool requests_checkpoints = *result == 0;
  unsigned seed = (unsigned)*result;
  *result = 0;
  for (long index = 1; index <= operation_count; ++index) {
    // The low pages are the busy ones.
    struct Frame* frame = pin_page(rand_r(&seed) % (1 + rand_r(&seed) % page_count));
    if (rand_r(&seed) % 3 == 0) {
      pthread_rwlock_rdlock(&frame->latch);
      long sum = 0;
      for (int slot = 0; slot < kRecordCount; ++slot) sum += frame->page.records[slot];
      assert(sum % update_count == 0);
    } else {
      pthread_rwlock_wrlock(&frame->latch);
      for (long count = 0; count < update_count; ++count) {
        ++frame->page.records[rand_r(&seed) % kRecordCount];
      }
      frame->is_dirty = true;
      *result += update_count;
    }
    pthread_rwlock_unlock(&frame->latch);
    unpin_frame(frame);
    if (requests_checkpoints && index % kCheckpointInterval == 0) sem_post(&checkpoint_requests);
  }
  return NULL;
}

static void create_heap_file(void) {
  for (uint32_t byte = 0; byte < 256; ++byte) {
    uint32_t crc = byte;
    for (int bit = 0; bit < 8; ++bit) crc = (crc >> 1) ^ ((crc & 1) * 0x82f63b78U);
    crc_table[byte] = crc;
  }
  char path[] = "/tmp/page_cache-XXXXXX";
  descriptor = mkstemp(path);
  if (descriptor < 0 || unlink(path) != 0) abort();
  static struct Page empty_page;
  for (long number = 0; number < page_count; ++number) write_page(&empty_page, number);
}

int main(int argc, char** argv) {
  long* const parameters[] = {&client_count, &page_count, &operation_count, &update_count};
  for (int index = 0; index < 4; ++index) {
    *parameters[index] = argc == 5 ? strtol(argv[index + 1], NULL, 10) : 0;
    if (*parameters[index] > 0 && client_count <= kMaxClientCount) continue;
    fprintf(stderr, "usage: %s CLIENTS (at most 8) PAGES OPERATIONS UPDATES\n", argv[0]);
    return 2;
  }
  create_heap_file();
  sem_init(&checkpoint_requests, 0, 0);
  for (struct Frame* frame = frames; frame < frames + kFrameCount; ++frame) {
    pthread_rwlock_init(&frame->latch, NULL);
    frame->page_number = -1;
  }

  pthread_t checkpointer;
  pthread_create(&checkpointer, NULL, run_checkpointer, NULL);
  pthread_t clients[kMaxClientCount];
  long results[kMaxClientCount];
  for (long index = 0; index < client_count; ++index) {
    results[index] = index;
    pthread_create(&clients[index], NULL, run_client, &results[index]);
  }
  long expected_sum = 0;
  for (long index = 0; index < client_count; ++index) {
    pthread_join(clients[index], NULL);
    expected_sum += results[index];
  }
  pthread_join(checkpointer, NULL);
  write_checkpoint();

  long sum = 0;
  for (long number = 0; number < page_count; ++number) {
    struct Page page;
    read_page(&page, number);
    for (int slot = 0; slot < kRecordCount; ++slot) sum += page.records[slot];
  }
  assert(sum == expected_sum);
  return close(descriptor);
}
