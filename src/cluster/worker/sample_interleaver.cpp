#include "cluster/worker/sample_interleaver.h"

#include <algorithm>

#include "cluster/run/run.h"

namespace heddle {
namespace {

constexpr int64_t kPassTimePerSampleTime = 4;
// A shorter range gets no samples, which would need a chunk of their own.
constexpr int64_t kMinSampleTimeUs = 50'000;

v1::AssignCommand make_sample_assignment(v1::AssignCommand assignment) {
  assignment.set_sample_depth(SampleSpec().depth);
  return assignment;
}

v1::LeaseReport make_sample_lease(const v1::AssignCommand& assignment, uint64_t random_number) {
  v1::LeaseReport lease;
  *lease.mutable_program() = assignment.program();
  set_pass_id(lease, {kUnlimitedLength, kInterleavedSamplePass});
  *lease.mutable_range() = encode_range(
      {make_sample_key(random_number % (UINT32_MAX / 2)), make_sample_key(UINT32_MAX)});
  return lease;
}

}  // namespace

SampleInterleaver::SampleInterleaver(const v1::AssignCommand& assignment,
                                     const WorkerOptions& options, uint64_t random_number)
    : range_(make_sample_assignment(assignment), make_sample_lease(assignment, random_number),
             options) {}

void SampleInterleaver::run_due_samples(ExecutorSession& session, SliceResult& slice) {
  if (!session.executor || !session.startup_time_us) return;
  if (!range_.is_finished())
    session.due_sample_time_us += slice.busy_time_us / kPassTimePerSampleTime;
  if (session.due_sample_time_us >= kMinSampleTimeUs) {
    // An example of one kind of schedule must not replace the output of one of the other kind.
    session.executor->swap_examples();
    while (session.due_sample_time_us > 0 && !range_.is_finished()) run_slice(session, slice);
    session.executor->swap_examples();
  }
  if (!slice.is_finished) return;
  stop_samples();
  run_slice(session, slice);  // It ends the last chunk.
}

void SampleInterleaver::run_slice(ExecutorSession& session, SliceResult& slice) {
  SliceResult samples = range_.run_slice(session, std::max<int64_t>(session.due_sample_time_us, 1));
  session.due_sample_time_us -= std::max<int64_t>(samples.busy_time_us, 1);
  std::ranges::move(samples.chunks, std::back_inserter(slice.chunks));
  slice.executed_count += samples.executed_count;
  slice.busy_time_us += samples.busy_time_us;
}

}  // namespace heddle
