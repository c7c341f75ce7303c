// epoll_wait can return the reply and the timeout of one request together. Both free the request.
// CONTROL shortens the timer from 5 s to 10 ms. FIXED handles one event per call.
#include <pthread.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>
#include <unistd.h>
#ifdef FIXED
enum { BATCH_SIZE = 1 };
#else
enum { BATCH_SIZE = 2 };
#endif
struct request {
  int timer;
};
static int reply;
static void* send_reply(void* argument) {
  eventfd_write(reply, 1);
  return argument;
}
int main(void) {
  struct request* request = malloc(sizeof *request);
  const int epoll = epoll_create1(0);
  reply = eventfd(0, 0);
  request->timer = timerfd_create(CLOCK_MONOTONIC, 0);
#ifdef CONTROL
  const struct itimerspec timeout = {.it_value.tv_nsec = 10000000};
#else
  const struct itimerspec timeout = {.it_value.tv_sec = 5};
#endif
  timerfd_settime(request->timer, 0, &timeout, NULL);
  struct epoll_event events[2] = {{EPOLLIN, {request}}};
  epoll_ctl(epoll, EPOLL_CTL_ADD, reply, events);
  epoll_ctl(epoll, EPOLL_CTL_ADD, request->timer, events);
  pthread_t follower;
  pthread_create(&follower, NULL, send_reply, NULL);
#ifdef NATIVE_DELAY
  sleep(6);
#endif
  const int event_count = epoll_wait(epoll, events, BATCH_SIZE, -1);
  for (int index = 0; index < event_count; ++index) {
    struct request* finished = events[index].data.ptr;
    close(finished->timer);
    free(finished);
  }
  pthread_join(follower, NULL);
}
