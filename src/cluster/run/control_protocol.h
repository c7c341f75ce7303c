// The coordinator's RPCs, and conversions for the fields of their messages.
#pragma once

#include <array>

#include "proto/control.pb.h"
#include "rpc/transport.h"
#include "search/schedule/key_range.h"
#include "search/schedule/pass.h"
#include "search/schedule/tree.h"

namespace heddle {

// The longest time for which a coordinator holds a heartbeat.
inline constexpr int64_t kHeartbeatIntervalMs = 1'000;
inline constexpr int64_t kMaxReconnectBackoffMs = 1'000;
// A slot that leaves a sample cancels it after this time, and stores a failing one unshortened.
inline constexpr int64_t kLastSampleTimeoutMs = 1'000;
// A check of this many schedules finds 1% of wrong records with a probability of 92%.
inline constexpr uint64_t kCheckedScheduleCount = 256;
// A worker cancels a check after this time.
inline constexpr int64_t kCheckTimeoutMs = 30'000;
inline constexpr uint32_t kMaxSplitPieceCount = 1'024;
// A lease ends after this many blocked schedules, so that a faulty worker is detected early.
inline constexpr uint64_t kMaxBlockedPerLease = 8;
// The program index of a slot that takes batches of small programs.
inline constexpr uint32_t kBatchProgramIndex = UINT32_MAX;
// Estimated durations of ranges saturate here, so that their sums cannot overflow.
inline constexpr int64_t kMaxRangeDurationMs = 1'000'000'000'000;

inline constexpr Method<v1::HeartbeatRequest, v1::HeartbeatResponse> kHeartbeatMethod{
    "/heddle.v1.Coordinator/Heartbeat", kWorkerRole};
inline constexpr Method<v1::SubmitRunRequest, v1::ChangeOutcome> kSubmitRunMethod{
    "/heddle.v1.Coordinator/SubmitRun", kClientRole};
inline constexpr Method<v1::GetRunRequest, v1::GetRunResponse> kGetRunMethod{
    "/heddle.v1.Coordinator/GetRun", kClientRole};
inline constexpr Method<v1::ChangeRunRequest, v1::ChangeOutcome> kCancelRunMethod{
    "/heddle.v1.Coordinator/CancelRun", kClientRole};
inline constexpr Method<v1::ChangeRunRequest, v1::ChangeOutcome> kResumeRunMethod{
    "/heddle.v1.Coordinator/ResumeRun", kClientRole};
inline constexpr Method<v1::ChangeRunRequest, v1::ChangeOutcome> kRemoveRunMethod{
    "/heddle.v1.Coordinator/RemoveRun", kClientRole};
inline constexpr Method<v1::CountChangesRequest, v1::CountChangesResponse> kCountChangesMethod{
    "/heddle.v1.Coordinator/CountChanges", kClientRole};
inline constexpr Method<v1::ListRunsRequest, v1::ListRunsResponse> kListRunsMethod{
    "/heddle.v1.Coordinator/ListRuns", kClientRole};
inline constexpr Method<v1::ClusterQuery, v1::GetNodesResponse> kGetNodesMethod{
    "/heddle.v1.Coordinator/GetNodes", kClientRole};
inline constexpr Method<v1::DrainWorkerRequest, v1::ChangeOutcome> kDrainWorkerMethod{
    "/heddle.v1.Coordinator/DrainWorker", kClientRole};
inline constexpr Method<v1::ClusterQuery, v1::ControlAcknowledgement> kRefreshCatalogMethod{
    "/heddle.v1.Coordinator/RefreshCatalog", kCoordinatorRole};
inline constexpr Method<v1::ClusterQuery, v1::GetStorageMapResponse> kGetStorageMapMethod{
    "/heddle.v1.Coordinator/GetStorageMap", kClientRole | kWorkerRole};
inline constexpr Method<v1::JoinStorageGroupRequest, v1::ControlAcknowledgement>
    kJoinStorageGroupMethod{"/heddle.v1.Coordinator/JoinStorageGroup", kStorageRole};
inline constexpr Method<v1::DrainStorageGroupRequest, v1::ChangeOutcome> kDrainStorageGroupMethod{
    "/heddle.v1.Coordinator/DrainStorageGroup", kClientRole};

// ChangeOutcome.refusal_code is a stored index into this array. A higher one means kInternal.
inline constexpr std::array kRefusalCodes{ErrorCode::kInvalidInput, ErrorCode::kNotFound,
                                          ErrorCode::kUnavailable, ErrorCode::kPermissionDenied};

inline v1::EncodedRange encode_range(const KeyRange& range) {
  v1::EncodedRange message;
  message.set_begin(encode_key(range.begin));
  message.set_end(encode_key(range.end));
  return message;
}

// Throws kCorruptData.
inline KeyRange decode_range(const v1::EncodedRange& message) {
  return {decode_key(message.begin()), decode_key(message.end())};
}

// `message` is a LeaseReport or ReleasedPieces.
PassId get_pass_id(const auto& message) { return {message.max_length(), message.pass()}; }

void set_pass_id(auto& message, PassId pass) {
  message.set_max_length(pass.max_length);
  message.set_pass(pass.preemption_count);
}

inline bool is_same_program(const v1::ProgramReference& left, const v1::ProgramReference& right) {
  return left.program_index() == right.program_index() && left.generation() == right.generation() &&
         left.run_id() == right.run_id();
}

inline bool is_batch_reference(const v1::ProgramReference& reference) {
  return reference.program_index() == kBatchProgramIndex;
}

inline TreeLimits get_tree_limits(const v1::AssignCommand& assignment) {
  TreeLimits limits{assignment.bound()};
  if (assignment.has_max_switches()) limits.max_switches = assignment.max_switches();
  return limits;
}

inline Error make_expired_upload_error() {
  return {ErrorCode::kUnavailable,
          "the uploaded files expired before the submission; submit again"};
}

}  // namespace heddle
