// One process's part of the memory file of control/shared_cache_layout.h.
//
// The file has no name, so it ends with its last user, also after a crash. Users find it through
// a directory with a symbolic link per lane, which points to the owner's descriptor in /proc.
#pragma once

#include "base/file.h"

namespace heddle {

class SharedCacheLane {
 public:
  // Takes a free lane of the file of `program_identity`, creating the file if there is none.
  SharedCacheLane(const std::filesystem::path& link_directory, const std::string& program_identity);
  // Frees the lane's memory.
  ~SharedCacheLane();

  // Negative if all lanes are taken, if the link cannot be created, or if `ulimit -f` is below the
  // size of the sparse file.
  int get_descriptor() const { return file_.get(); }

 private:
  FileDescriptor file_;
  std::filesystem::path link_;
  uint64_t lane_ = 0;
};

}  // namespace heddle
