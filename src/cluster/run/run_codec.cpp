// The stored form of a run.
#include <fmt/core.h>

#include "cluster/run/run.h"
#include "storage/ledger/message_mapping.h"

namespace heddle {

// Version 3 is version 2 with a program_list.
constexpr uint32_t kRunFormatVersion = 3;

HEDDLE_MAP_STRUCT(SampleSpec, sample_count, depth, first_seed);
HEDDLE_MAP_STRUCT(TreeLimits, bound, max_switches);
HEDDLE_MAP_STRUCT(ScheduleSettings, max_step_accesses, max_stall_ms, max_steps, step_cpu_limit_ms,
                  memory_limit_mib, max_output_bytes, max_spurious_events, max_loop_iterations,
                  max_switch_step, cpu_count, faults, race_check, memory_model, file_system,
                  expects_failure, skip_exit_code, leak_check);
HEDDLE_MAP_STRUCT(ProgramSpec, name, limits, manifest_id, settings, uninstrumented_functions,
                  is_skipped, reused_from, program_id, configuration_id, has_assertions,
                  source_file_count, ndebug_file_count, manifest_patch);
HEDDLE_MAP_STRUCT(RunOptions, label, deadline_ms, priority, max_slots, fail_fast,
                  use_replay_executor, sample, baseline_run_id, baseline_result_id);
HEDDLE_MAP_STRUCT(ThroughputSample, unix_time_ms, schedule_count);
HEDDLE_MAP_STRUCT(RunSeal, result_id, finish_unix_time_ms, is_complete, schedule_count, bug_count,
                  divergence_count, chunk_count, reached_loop_limit, lowest_loop_limit);
HEDDLE_MAP_STRUCT(LimitGroup, submitted_limits, limits, program_count, first_name, max_switch_step);
HEDDLE_MAP_STRUCT(ProgramListReference, artifact_id, groups);
HEDDLE_MAP_STRUCT(RunInfo, run_id, options, programs, semantics_version, phase, stop_reason,
                  generation, submit_unix_time_ms, start_unix_time_ms, seal, throughput,
                  program_list, faulty_workers, excluded_workers, storage_groups, owner_name,
                  team_name);

// The positional layout of format version 1. It never changes.
void visit_fields(SampleSpec& sample, auto& visit) {
  visit(sample.sample_count, sample.depth, sample.first_seed);
}
void visit_fields(ProgramSpec& program, auto& visit) {
  ScheduleSettings& settings = program.settings;
  // As in a manifest, a setting that is not stored is zero, whatever its default.
  copy_from_proto(settings, stored::ScheduleSettings());
  visit(program.name, program.limits.bound, program.limits.max_switches, program.manifest_id,
        settings.max_step_accesses, settings.max_steps, settings.step_cpu_limit_ms,
        settings.memory_limit_mib, settings.max_output_bytes, settings.max_spurious_events,
        settings.race_check, program.uninstrumented_functions);
}
void visit_fields(ThroughputSample& sample, auto& visit) {
  visit(sample.unix_time_ms, sample.schedule_count);
}
void visit_fields(RunInfo& run, auto& visit) {
  RunOptions& options = run.options;
  RunSeal& seal = run.seal;
  uint64_t unused_request_id = 0;
  run.semantics_version = 2;  // Or 1, which only the manifests tell.
  visit(run.run_id, options.label, options.deadline_ms, options.priority, options.max_slots,
        options.fail_fast, options.use_replay_executor, options.sample, run.programs, run.phase,
        run.stop_reason, run.generation, unused_request_id, run.submit_unix_time_ms,
        run.start_unix_time_ms, seal.result_id, seal.finish_unix_time_ms, seal.is_complete,
        seal.schedule_count, seal.bug_count, seal.divergence_count, seal.chunk_count,
        run.throughput);
}

std::string encode_run(const RunInfo& run) {
  stored::RunInfo message;
  copy_to_proto(run, message);
  if (run.program_list) message.clear_programs();
  return encode_fields(run.program_list ? kRunFormatVersion : 2) + message.SerializeAsString();
}

RunInfo decode_run(std::string_view bytes) {
  BinaryReader reader(bytes);
  RunInfo run;
  if (const uint64_t version = reader.read_varint(); version == 2 || version == kRunFormatVersion) {
    decode_message<stored::RunInfo>(reader.get_remainder(), run);
    for (ProgramSpec& program : run.programs) {
      if (program.settings.cpu_count == 0) program.settings.cpu_count = kDefaultCpuCount;
    }
  } else if (version == 1) {
    run = decode_fields<RunInfo>(reader.get_remainder());
  } else {
    throw Error(
        ErrorCode::kCorruptData,
        fmt::format("a run has format version {}, but this build reads versions 1 to {}; use the "
                    "Heddle version that submitted it",
                    version, kRunFormatVersion));
  }
  require_valid(run.phase <= RunPhase::kDeleting && run.stop_reason <= StopReason::kFailFast,
                "a run's phase or stop reason is unknown");
  return run;
}

}  // namespace heddle
