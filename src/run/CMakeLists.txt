heddle_add_component(run SOURCES run.cpp LIBRARIES heddle_base heddle_schedule)
