# heddle_instrument_target(TARGET) passes each command that compiles or links TARGET to heddle-cc.
function(heddle_instrument_target target)
  get_target_property(wrapper Heddle::heddle HEDDLE_COMPILER_WRAPPER)
  set_target_properties(${target} PROPERTIES
    C_COMPILER_LAUNCHER "${wrapper};--heddle-launch"
    CXX_COMPILER_LAUNCHER "${wrapper};--heddle-launch"
    INTERPROCEDURAL_OPTIMIZATION OFF
    LINK_WHAT_YOU_USE OFF)
  get_target_property(type ${target} TYPE)
  if(type MATCHES "EXECUTABLE|SHARED|MODULE")
    set_property(TARGET ${target} PROPERTY RULE_LAUNCH_LINK "\"${wrapper}\" --heddle-launch")
  endif()
  # heddle-cc would include this file after a precompiled header. The option also makes a Makefile
  # recompile an existing target, which a new launcher does not.
  # The directories serve tools such as clang-tidy, which get the command without its launcher.
  get_filename_component(directory "${wrapper}/../../lib/heddle" ABSOLUTE)
  set(options -includeheddle_builtins.h
    "-idirafter${directory}/clang" "-idirafter${directory}/include")
  target_compile_options(${target} PRIVATE "$<$<COMPILE_LANGUAGE:C,CXX>:${options}>")
endfunction()
