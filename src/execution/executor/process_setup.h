// What a test process receives before its first session: its command line, its environment and the
// runtime's configuration.
#pragma once

#include <string>
#include <vector>

#include "execution/executor/program_image.h"
#include "execution/sandbox/sandboxed_process.h"
#include "runtime_api/messages.h"

namespace heddle {

// Whether HEDDLE_IGNORE_MEMOIZATION_COST is set, with which tests keep CPU times from deciding.
bool ignores_memoization_cost();

// The command has placeholders for `arguments`, which each session replaces. Sets no descriptors.
SandboxOptions make_sandbox_options(const ProgramImage& image, runtime_api::Mode mode,
                                    const std::vector<std::string>& arguments);

// Returns false if a write to `socket` has failed.
bool send_configuration(int socket, const Manifest& manifest, runtime_api::Mode mode,
                        bool is_long_test, const runtime_api::DeathRules& death_rules);

}  // namespace heddle
