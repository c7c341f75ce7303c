// GCC's plugin interface. Include it last: it poisons names that the standard headers use.
#pragma once

// GCC's headers depend on this order.
// clang-format off
#include <gcc-plugin.h>
#include <context.h>
#include <tree.h>
#include <tree-pass.h>
#include <tree-cfg.h>
#include <gimple.h>
#include <gimple-iterator.h>
#include <gimplify.h>
#include <gimplify-me.h>
#include <fold-const.h>
#include <ssa.h>
#include <attribs.h>
#include <asan.h>
#include <target.h>
#include <diagnostic-core.h>
// clang-format on
