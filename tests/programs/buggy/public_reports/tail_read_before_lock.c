// An append reads the tail of a list before it takes the lock. If the consumer removes that node
// first, the new node is linked behind it and lost. The fix reads the tail under the lock.
// Report: https://github.com/zephyrproject-rtos/zephyr/issues/29257
// outcomes: pass assertion
// minimum_preemptions: 2
#include <assert.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <syslog.h>
#include <threads.h>

struct message {
  struct message* next;
  char* text;
};

static struct message messages[2];
static struct message* head;
static struct message* _Atomic tail;
static mtx_t list_mutex;

static void append_message(struct message* message) {
#ifdef FIXED
  mtx_lock(&list_mutex);
  struct message* previous = tail;
#else
  struct message* previous = tail;
  mtx_lock(&list_mutex);
#endif
  *(previous == NULL ? &head : &previous->next) = message;
  tail = message;
  mtx_unlock(&list_mutex);
}

// Returns the reading in the first message, or 0 if the list is empty.
static int consume_reading(void) {
  mtx_lock(&list_mutex);
  struct message* message = head;
  if (message != NULL) head = message->next;
  if (head == NULL) tail = NULL;
  mtx_unlock(&list_mutex);
  if (message == NULL) return 0;
  int reading = 0;
  assert(sscanf(message->text, "sensor=%*d reading=%d", &reading) == 1);
  syslog(LOG_DEBUG, "consumed %s", message->text);
  free(message->text);
  return reading;
}

static int produce_readings(void* unused) {
  (void)unused;
  for (int index = 0; index < 2; ++index) {
    assert(asprintf(&messages[index].text, "sensor=%d reading=%d", index, 20 + index) > 0);
    append_message(&messages[index]);
  }
  return 0;
}

int main(void) {
  openlog("sensors", LOG_PID | LOG_PERROR, LOG_USER);
  mtx_init(&list_mutex, mtx_plain);
  thrd_t producer;
  thrd_create(&producer, produce_readings, NULL);
  int total = consume_reading();
  thrd_join(producer, NULL);
  total += consume_reading();
  total += consume_reading();
  assert(total == 41);
  closelog();
}
