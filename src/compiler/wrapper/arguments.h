// Interprets the command line of GCC and Clang.
#pragma once

#include <string>
#include <vector>

namespace heddle::compiler {

using Arguments = std::vector<std::string>;

// Replaces each "@FILE" by the arguments in FILE, if that is a regular file. Throws Error if the
// files include each other.
Arguments expand_response_files(const Arguments& arguments);

// Applies and removes the options with which the CMake package corrects the command of a copy:
//   --heddle-omit=ARGUMENT            removes the nearest preceding ARGUMENT.
//   --heddle-replace-library=OLD|NEW  replaces each path of the file OLD by NEW, which may be
//   empty.
Arguments apply_corrections(const Arguments& arguments);

// Removes the options with which a program would be refused or would get a wrong report.
Arguments remove_incompatible_options(const Arguments& arguments);

// Returns false for a query such as --version.
bool may_have_input(const Arguments& arguments);

bool stops_before_linking(const Arguments& arguments);

}  // namespace heddle::compiler
