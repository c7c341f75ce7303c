// Checks array indexes, as compiler/array_indexes.h describes.
#pragma once

struct function;

namespace heddle::compiler {

// `body` must have just been converted to SSA form.
void check_array_indexes(function* body);

}  // namespace heddle::compiler
