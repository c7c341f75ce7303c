#pragma once

#include "cluster/client/client.h"
#include "frontend/suite/suite.h"

namespace heddle {

// Checks and hashes the files of every program, and splits GoogleTest binaries into their cases.
// Throws kInvalidInput with the location and the name of the first faulty program.
Submission load_submission(const Suite& suite);

}  // namespace heddle
