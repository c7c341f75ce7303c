heddle_add_component(commands
  SOURCES command_execution.cpp command_paths.cpp command_server.cpp file_calls.cpp
          forwarded_calls.cpp model_client.cpp process_calls.cpp process_tree.cpp
          traced_process.cpp
  LIBRARIES heddle_program heddle_sandbox)
