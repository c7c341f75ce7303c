// Three direct writes complete in each of the six orders, and an eventfd counts them.
// bound: 0
// results: 12 21 102 120 201 210
#include <fcntl.h>
#include <sys/eventfd.h>

#include "linux_aio.h"
#include "test_result.h"
#include "test_threads.h"

enum { REQUEST_COUNT = 3, SECTOR_SIZE = 512 };
static _Alignas(SECTOR_SIZE) char block[SECTOR_SIZE];

int main(void) {
  const int descriptor = open("segment", O_CREAT | O_RDWR | O_DIRECT, 0600);
  const int counter = eventfd(0, 0);
  aio_context_t context = 0;
  assert(set_up_context(REQUEST_COUNT, &context) == 0);
  for (int index = 0; index < REQUEST_COUNT; ++index) {
    struct iocb request =
        make_request(IOCB_CMD_PWRITE, descriptor, block, SECTOR_SIZE, index * SECTOR_SIZE);
    request.aio_data = index;
    request.aio_flags = IOCB_FLAG_RESFD;
    request.aio_resfd = counter;
    assert(submit_request(context, &request) == 1);
  }
  close(descriptor);

  struct io_event events[REQUEST_COUNT];
  assert(get_events(context, REQUEST_COUNT, REQUEST_COUNT, events, NULL) == REQUEST_COUNT);
  block[0] = 1;
  eventfd_t count = 0;
  assert(eventfd_read(counter, &count) == 0 && count == REQUEST_COUNT);
  int order = 0;
  for (int index = 0; index < REQUEST_COUNT; ++index) {
    assert(events[index].res == SECTOR_SIZE);
    order = 10 * order + events[index].data;
  }
  return report_result(order);
}
