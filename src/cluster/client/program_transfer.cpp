// The Client methods that upload and download programs.
#include <fcntl.h>

#include "base/file.h"
#include "base/hash.h"
#include "cluster/client/baseline.h"
#include "cluster/client/client.h"
#include "cluster/client/cluster_connection.h"
#include "cluster/run/run_id.h"
#include "storage/ledger/write_access.h"

namespace heddle {
namespace {

constexpr size_t kMaxConcurrentUploads = 8;

struct ArtifactUpload {
  struct Source {
    std::filesystem::path path;  // Empty for a manifest.
    std::string manifest_bytes;
  };

  ClusterConnection& connection;
  std::string run_id;
  std::map<std::string, Source> sources_by_hash;  // Those whose upload has not started.
  size_t running_count = kMaxConcurrentUploads;   // Of upload_artifacts calls; 0 after a failure.
};

// Uploads artifacts one after another until none is left.
void upload_artifacts(const std::shared_ptr<ArtifactUpload>& upload, const Callback<>& on_done) {
  if (upload->sources_by_hash.empty()) return on_done(std::monostate{});
  const auto entry = upload->sources_by_hash.extract(upload->sources_by_hash.begin());
  const ArtifactUpload::Source& source = entry.mapped();

  const auto on_stored = [=, hash = entry.key(),
                          path = source.path](const std::string& artifact_id) {
    if (artifact_id == hash) return upload_artifacts(upload, on_done);
    on_done(Error(ErrorCode::kInvalidInput,
                  path.string() + " changed during the submission; submit again after the build"));
  };
  LedgerClient& ledger = upload->connection.ledger;
  const Callback<std::string> on_id = chain_callback<std::string>(on_done, on_stored);
  source.path.empty() ? ledger.put_artifact(upload->run_id, source.manifest_bytes, on_id)
                      : ledger.put_artifact_file(upload->run_id, source.path, on_id);
}

// Returns the specification of each program, and adds its artifacts to `upload`.
std::vector<ProgramSpec> describe_programs(const std::vector<SubmittedProgram>& programs,
                                           ArtifactUpload& upload) {
  // Each artifact costs a synced write, and each byte of a patch is in every assignment.
  constexpr size_t kMinSharingProgramCount = 16;
  constexpr size_t kMaxPatchBytes = 1024;
  std::map<std::string, size_t> counts_by_shared_manifest;
  std::vector<std::pair<decltype(counts_by_shared_manifest)::iterator, std::string>> parts;
  for (const SubmittedProgram& submitted : programs) {
    Manifest shared_manifest = submitted.program.manifest;
    std::string patch = extract_manifest_patch(shared_manifest);
    parts.emplace_back(
        counts_by_shared_manifest.try_emplace(encode_manifest(shared_manifest)).first,
        std::move(patch));
    ++parts.back().first->second;
  }

  std::vector<ProgramSpec> specs;
  for (const auto& [name, program, limits, is_skipped] : programs) {
    const Manifest& manifest = program.manifest;
    const auto& [shared_manifest, patch] = parts[specs.size()];
    const bool is_shared =
        shared_manifest->second >= kMinSharingProgramCount && patch.size() <= kMaxPatchBytes;
    const std::string manifest_bytes =
        is_shared ? shared_manifest->first : encode_manifest(manifest);
    const std::string manifest_id = compute_content_hash(manifest_bytes);
    ProgramSpec& spec =
        specs.emplace_back(ProgramSpec{name, limits, manifest_id, manifest.settings,
                                       manifest.uninstrumented_functions, is_skipped});
    spec.configuration_id = compute_configuration_id(manifest, program.assertion_modes);
    spec.has_assertions = program.has_assertions;
    spec.source_file_count = program.source_file_count;
    spec.ndebug_file_count = program.ndebug_file_count;
    if (is_shared) spec.manifest_patch = patch;
    if (std::string identity = compute_program_identity(manifest); identity != manifest_id)
      spec.program_id = std::move(identity);
    if (!upload.sources_by_hash.try_emplace(manifest_id, ArtifactUpload::Source{{}, manifest_bytes})
             .second)
      continue;
    for (const std::string& hash : list_file_hashes(manifest))
      upload.sources_by_hash[hash].path = program.paths_by_hash.at(hash);
  }
  return specs;
}

Error explain_upload_error(const Error& error) {
  return error.get_code() == ErrorCode::kNotFound ? make_expired_upload_error() : error;
}

void download_files(ClusterConnection& connection, const std::shared_ptr<const Program>& program,
                    const std::string& previous_hash, const Callback<Program>& on_program) {
  const auto entry = program->paths_by_hash.upper_bound(previous_hash);
  if (entry == program->paths_by_hash.end()) return on_program(*program);
  const std::string hash = entry->first;
  const auto file = std::make_shared<FileDescriptor>();
  const auto write_part = [file, path = entry->second](std::string_view part) {
    if (file->get() < 0) {
      std::filesystem::remove(path);
      *file = open_file(path, O_WRONLY | O_CREAT | O_EXCL, 0500);
    }
    write_descriptor(file->get(), path.string(), part);
  };
  connection.ledger.stream_artifact(hash, write_part,
                                    chain_callback(on_program, [=, &connection](std::monostate) {
                                      file->reset();
                                      download_files(connection, program, hash, on_program);
                                    }));
}

}  // namespace

const ProgramSpec& find_executable_program(const RunInfo& run, const std::string& name) {
  check_semantics_version(run);
  return run.programs[find_program_index(run, name)];
}

bool Client::is_run_of_another_team(const std::string& run_id) const {
  const std::string_view team_name = get_team_suffix(run_id);
  return !team_name.empty() && team_name != connection_->transport.get_identity().team_name;
}

void Client::submit_run(Submission submission, Callback<std::string> on_run_id) {
  EventLoop& loop = connection_->scope.get_loop();
  RunInfo run{add_team_suffix(make_run_id(loop.get_unix_time_ms(), loop.generate_random_number()),
                              connection_->transport.get_identity()),
              std::move(submission.options)};
  const auto upload = std::make_shared<ArtifactUpload>(ArtifactUpload{*connection_, run.run_id});
  const Result<> validated = capture_result([&] {
    run.programs = describe_programs(submission.programs, *upload);
    plan_program_list(run);
    validate_run(run);
  });
  if (!validated.is_ok()) {
    return connection_->scope.post_task(0, [=] { on_run_id(validated.get_error()); });
  }

  const auto shared_run = std::make_shared<RunInfo>(std::move(run));
  const std::shared_ptr<const RunReport> baseline = std::move(submission.baseline);
  const Callback<> on_submitted =
      chain_callback(on_run_id, [=](std::monostate) { on_run_id(upload->run_id); });
  const auto send_record = [=, this](const RunInfo& record) {
    v1::SubmitRunRequest request;
    request.set_run(encode_run(record));
    *request.mutable_change_id() = connection_->make_change_id(/*earlier_change_count=*/0);
    connection_->call_coordinator(
        kSubmitRunMethod, request,
        make_outcome_handler("submission", "status " + upload->run_id, on_submitted));
  };
  const Callback<> send_run = chain_callback(on_run_id, [=, this](std::monostate) {
    store_programs(connection_->ledger, std::move(*shared_run), [=](Result<RunInfo> record) {
      record.is_ok() ? send_record(record.get_value())
                     : on_run_id(explain_upload_error(record.get_error()));
    });
  });
  // The first failure ends the submission, since each queued block would wait for its own timeout.
  const Callback<> on_uploaded = [=, this](const Result<>& uploaded) {
    if (upload->running_count == 0) return;
    if (uploaded.is_ok()) {
      if (--upload->running_count > 0) return;
      if (!baseline) return send_run(std::monostate());
      return copy_baseline(*connection_, baseline, shared_run, send_run);
    }
    upload->running_count = 0;
    upload->sources_by_hash.clear();
    on_submitted(explain_upload_error(uploaded.get_error()));
  };
  for (size_t count = 0; count < kMaxConcurrentUploads; ++count)
    upload_artifacts(upload, on_uploaded);
}

void Client::fetch_program_files(const ProgramSpec& spec,
                                 const std::filesystem::path& artifact_directory,
                                 Callback<Program> on_program) {
  const auto on_manifest = [=, this](Result<std::string> bytes) {
    auto program = capture_result<Program>([&] {
      return locate_program(
          apply_manifest_patch(decode_manifest(bytes.get_value()), spec.manifest_patch),
          artifact_directory);
    });
    if (!program.is_ok()) return on_program(program);
    download_files(*connection_, std::make_shared<const Program>(std::move(program.get_value())),
                   "", on_program);
  };
  connection_->ledger.get_artifact(spec.manifest_id, on_manifest);
}

void Client::fetch_program(const std::string& run_id, const std::string& program_name,
                           const std::filesystem::path& artifact_directory,
                           Callback<Program> on_program) {
  connection_->query_run(run_id, 0, false, [=, this](Result<RunReport> report) {
    auto spec = capture_result<ProgramSpec>(
        [&] { return find_executable_program(report.get_value().run, program_name); });
    if (!spec.is_ok()) return on_program(spec.get_error());
    fetch_program_files(spec.get_value(), artifact_directory, on_program);
  });
}

}  // namespace heddle
