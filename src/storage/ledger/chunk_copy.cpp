#include "storage/ledger/chunk_copy.h"

#include "base/hash.h"
#include "search/chunk/chunk_layout.h"

namespace heddle {

std::vector<StoreWrite> prepare_chunk_copies(const ObjectStore& store,
                                             const v1::CopyChunksRequest& request) {
  v1::GetObjectsRequest source_request;
  source_request.set_run_id(request.source_run_id());
  *source_request.mutable_ids() = request.chunk_ids();
  source_request.set_skips_absent(request.skips_absent());
  v1::GetObjectsResponse sources = store.read_objects(source_request);
  std::vector<StoreWrite> writes;
  for (v1::StorageObject& chunk : *sources.mutable_objects()) {
    ChunkHeader header;
    ChunkColumns columns;
    unpack_chunk(chunk.content(), header, columns);
    header.scope.run_id = request.target_run_id();
    header.scope.program_index = request.target_program_index();
    const ChunkTiming timing = header.statistics.timing;
    header.statistics = {.timing = {.worker_name = timing.worker_name,
                                    .is_check = timing.is_check,
                                    .ancestor_worker_names = timing.ancestor_worker_names}};
    chunk.set_content(pack_chunk(header, columns));
    chunk.set_id(compute_content_hash(chunk.content()));
    writes.push_back({request.target_run_id(), std::move(chunk)});
  }
  return writes;
}

}  // namespace heddle
