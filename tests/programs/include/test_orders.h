// Short forms of the atomic operations with explicit memory orders.
#pragma once

#include "test_result.h"
#include "test_threads.h"

#define LOAD(object, order) __atomic_load_n(&(object), __ATOMIC_##order)
#define STORE(object, value, order) __atomic_store_n(&(object), value, __ATOMIC_##order)
#define FETCH_ADD(object, value, order) __atomic_fetch_add(&(object), value, __ATOMIC_##order)
#define FENCE(order) __atomic_thread_fence(__ATOMIC_##order)
