// One function per subcommand. Each throws Error on a failure.
#pragma once

#include "frontend/cli/arguments.h"

namespace heddle {

// run_commands.cpp
ExitCode execute_run(const Arguments& arguments);
ExitCode execute_sample(const Arguments& arguments);
ExitCode execute_resume(const Arguments& arguments);
ExitCode execute_wait(const Arguments& arguments);
ExitCode execute_cancel(const Arguments& arguments);
ExitCode execute_delete(const Arguments& arguments);

// query_commands.cpp
ExitCode execute_status(const Arguments& arguments);
ExitCode execute_report(const Arguments& arguments);
ExitCode execute_schedules(const Arguments& arguments);
ExitCode execute_unexplored(const Arguments& arguments);
ExitCode execute_diff(const Arguments& arguments);
ExitCode execute_list(const Arguments& arguments);
ExitCode execute_dashboard(const Arguments& arguments);

// replay_command.cpp
ExitCode execute_replay(const Arguments& arguments);

// export_command.cpp
ExitCode execute_export(const Arguments& arguments);

// estimate_command.cpp
ExitCode execute_estimate(const Arguments& arguments);

// cluster_commands.cpp
ExitCode execute_cluster_init(const Arguments& arguments);
ExitCode execute_cluster_rotate(const Arguments& arguments);
ExitCode execute_cluster_add_user(const Arguments& arguments);
ExitCode execute_cluster_remove_user(const Arguments& arguments);
ExitCode execute_cluster_up(const Arguments& arguments);
ExitCode execute_cluster_down(const Arguments& arguments);
ExitCode execute_cluster_status(const Arguments& arguments);
ExitCode execute_drain(const Arguments& arguments);
ExitCode execute_node(const Arguments& arguments);

}  // namespace heddle
