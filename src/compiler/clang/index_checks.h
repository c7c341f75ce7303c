// Checks array indexes, as compiler/array_indexes.h describes.
#pragma once

namespace llvm {
class Module;
}

namespace heddle::compiler {

// `unit` must be as the front end has generated it.
void check_array_indexes(llvm::Module& unit);

}  // namespace heddle::compiler
