// Checks array indexes, as compiler/array_indexes.h describes.
#pragma once

namespace llvm {
class Function;
}

namespace heddle::compiler {

// `function` must be as the front end has generated it.
void check_array_indexes(llvm::Function& function);

}  // namespace heddle::compiler
