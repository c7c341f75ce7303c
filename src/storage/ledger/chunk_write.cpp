#include "storage/ledger/chunk_write.h"

#include "base/hash.h"
#include "base/log.h"
#include "search/chunk/chunk.h"

namespace heddle {
namespace {

struct ChunkRequest {
  std::string run_id;
  std::vector<ObjectId> chunk_ids;
  QuorumRequest write;
};

ChunkRequest make_chunk_request(std::vector<std::string> chunks, bool is_write_back,
                                const std::set<std::string>& reserve_run_ids) try {
  v1::PutObjectRequest request;
  request.set_run_id(read_chunk_header(chunks.at(0)).scope.run_id);
  request.set_is_write_back(is_write_back);
  request.set_may_use_reserve(reserve_run_ids.contains(request.run_id()));
  std::vector<ObjectId> ids;
  std::vector<v1::StorageObject> objects;
  for (std::string& bytes : chunks) {
    v1::StorageObject& object = objects.emplace_back();
    object.set_kind(static_cast<uint32_t>(ObjectKind::kChunk));
    object.set_id(ids.emplace_back(compute_content_hash(bytes)));
    object.set_content(std::move(bytes));
  }
  return {request.run_id(), std::move(ids), make_chunk_write(request, std::move(objects))};
} catch (const Error& error) {
  throw Error(ErrorCode::kInvalidInput, error.what());
}

}  // namespace

void write_chunks(ReplicaGroups& groups, std::vector<std::string> chunks,
                  const std::optional<GroupChoice>& write_back_choice, Callback<> on_done) {
  groups.scope.run_blocking_task<ChunkRequest>(
      [chunks = std::move(chunks), is_write_back = write_back_choice.has_value(),
       run_ids = groups.reserve_run_ids]() mutable {
        return make_chunk_request(std::move(chunks), is_write_back, run_ids);
      },
      [&groups, write_back_choice, on_done = std::move(on_done)](Result<ChunkRequest> result) {
        if (!result.is_ok()) return on_done(result.get_error());
        ChunkRequest& request = result.get_value();
        const auto on_written = [on_done, run_id = request.run_id,
                                 ids = std::move(request.chunk_ids)](const Result<>& written) {
          for (const ObjectId& id : ids) {
            if (written.is_ok()) log_info("chunk acknowledged", {{"run", run_id}, {"chunk", id}});
          }
          on_done(written);
        };
        write_to_any_group(
            groups,
            write_back_choice ? *write_back_choice : choose_run_group(groups, request.run_id),
            std::move(request.write), on_written);
      });
}

}  // namespace heddle
