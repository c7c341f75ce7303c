// The Client methods that upload and download programs.
#include <fcntl.h>

#include "base/file.h"
#include "base/hash.h"
#include "cluster/client/baseline.h"
#include "cluster/client/client.h"
#include "cluster/client/cluster_connection.h"
#include "cluster/run/run_id.h"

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

void Client::submit_run(Submission submission, Callback<std::string> on_run_id) {
  EventLoop& loop = connection_->scope.get_loop();
  RunInfo run{make_run_id(loop.get_unix_time_ms(), loop.generate_random_number()),
              std::move(submission.options)};
  const auto upload = std::make_shared<ArtifactUpload>(ArtifactUpload{*connection_, run.run_id});
  const Result<> validated = capture_result([&] {
    for (const auto& [name, program, limits, is_skipped] : submission.programs) {
      const Manifest& manifest = program.manifest;
      const std::string manifest_bytes = encode_manifest(manifest);
      const std::string manifest_id = compute_content_hash(manifest_bytes);
      run.programs.push_back({name, limits, manifest_id, manifest.settings,
                              manifest.uninstrumented_functions, is_skipped});
      run.programs.back().configuration_id =
          compute_configuration_id(manifest, program.assertion_modes);
      run.programs.back().has_assertions = program.has_assertions;
      run.programs.back().source_file_count = program.source_file_count;
      run.programs.back().ndebug_file_count = program.ndebug_file_count;
      if (!manifest.undeclared_paths.empty() || manifest.root_fingerprint != 0) {
        run.programs.back().program_id = compute_program_identity(manifest);
      }
      upload->sources_by_hash[manifest_id].manifest_bytes = manifest_bytes;
      for (const std::string& hash : list_file_hashes(manifest)) {
        upload->sources_by_hash[hash].path = program.paths_by_hash.at(hash);
      }
    }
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
  const auto send_record = chain_callback<RunInfo>(on_run_id, [=, this](const RunInfo& record) {
    v1::SubmitRunRequest request;
    request.set_run(encode_run(record));
    *request.mutable_change_id() = connection_->make_change_id(/*earlier_change_count=*/0);
    connection_->call_coordinator(
        kSubmitRunMethod, request,
        make_outcome_handler("submission", "status " + upload->run_id, on_submitted));
  });
  const Callback<> send_run = chain_callback(on_run_id, [=, this](std::monostate) {
    store_programs(connection_->ledger, std::move(*shared_run), send_record);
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
    const bool is_deleted = uploaded.get_error().get_code() == ErrorCode::kNotFound;
    on_submitted(is_deleted ? make_expired_upload_error() : uploaded.get_error());
  };
  for (size_t count = 0; count < kMaxConcurrentUploads; ++count)
    upload_artifacts(upload, on_uploaded);
}

void Client::fetch_program_files(const std::string& manifest_id,
                                 const std::filesystem::path& artifact_directory,
                                 Callback<Program> on_program) {
  const auto on_manifest = [=, this](Result<std::string> bytes) {
    auto program = capture_result<Program>(
        [&] { return locate_program(decode_manifest(bytes.get_value()), artifact_directory); });
    if (!program.is_ok()) return on_program(program);
    download_files(*connection_, std::make_shared<const Program>(std::move(program.get_value())),
                   "", on_program);
  };
  connection_->ledger.get_artifact(manifest_id, on_manifest);
}

void Client::fetch_program(const std::string& run_id, const std::string& program_name,
                           const std::filesystem::path& artifact_directory,
                           Callback<Program> on_program) {
  connection_->query_run(run_id, 0, false, [=, this](Result<RunReport> report) {
    auto manifest_id = capture_result<std::string>([&] {
      const RunInfo& run = report.get_value().run;
      check_semantics_version(run);
      return run.programs[find_program_index(run, program_name)].manifest_id;
    });
    if (!manifest_id.is_ok()) return on_program(manifest_id.get_error());
    fetch_program_files(manifest_id.get_value(), artifact_directory, on_program);
  });
}

}  // namespace heddle
