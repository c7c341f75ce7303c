// The buffer of a direct write belongs to the kernel until the completion.
// bound: 0
// outcomes: data_race
#include <fcntl.h>

#include "linux_aio.h"

_Alignas(512) char block[512];

int main(void) {
  const int descriptor = open("segment", O_CREAT | O_RDWR | O_DIRECT, 0600);
  aio_context_t context = 0;
  set_up_context(1, &context);
  struct iocb request = make_request(IOCB_CMD_PWRITE, descriptor, block, sizeof block, 0);
  submit_request(context, &request);
  block[0] = 1;  // finding
  destroy_context(context);
}
