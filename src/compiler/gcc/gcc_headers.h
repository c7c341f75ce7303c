// GCC's plugin interface. It poisons names that the standard headers use, so those come first.
#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string_view>
#include <utility>
#include <vector>

// GCC's headers depend on this order.
// clang-format off
#include <gcc-plugin.h>
#include <plugin-version.h>
#include <context.h>
#include <tree.h>
#include <tree-pass.h>
#include <tree-cfg.h>
#include <tree-iterator.h>
#include <gimple.h>
#include <gimple-iterator.h>
#include <gimple-walk.h>
#include <cgraph.h>
#include <cfganal.h>
#include <gimplify.h>
#include <gimplify-me.h>
#include <fold-const.h>
#include <ssa.h>
#include <attribs.h>
#include <asan.h>
#include <target.h>
#include <cpplib.h>
#include <diagnostic.h>
#include <langhooks.h>
#include <file-prefix-map.h>
#include <output.h>
#include <toplev.h>
#include <varasm.h>
// clang-format on
