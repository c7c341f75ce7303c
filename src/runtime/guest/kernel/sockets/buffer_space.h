// The limits of socket buffers, with the default settings of Linux. A packet is charged for the
// kernel memory that holds it, so a buffer takes far fewer small messages than its size suggests.
#pragma once

#include "runtime/guest/kernel/sockets/socket.h"

namespace heddle::runtime {

// Sends one packet of `transfer` to the peer of a connected stream socket. Returns 0 or -EAGAIN.
int append_stream_data(Socket& sender, Transfer& transfer);

// Sends all of `transfer` as one packet and returns 0, or returns -EAGAIN.
int append_unix_datagram(Socket& sender, Socket& destination, Transfer& transfer);

// Drops the datagram if the receive buffer of `destination` is full.
void append_udp_datagram(const SocketAddress& source, Socket& destination, Transfer& transfer,
                         bool is_delayed);

// Whether a connected stream socket can send at least one byte.
bool has_stream_space(const Socket& sender);

// Whether poll reports `sender` as writable. That needs much more space than a send.
bool poll_send_space(Socket& sender);
// Orders the thread after the reads that have made `sender` writable.
void acquire_send_space(const Socket& sender);

// These two remove data from the queue of `receiver`, and wake the senders that wait for its space.
// The first returns the result for OpenFile::read_bytes.
int64_t read_queued_data(Socket& receiver, Transfer& transfer);
void discard_queued_data(Socket& receiver);

}  // namespace heddle::runtime
