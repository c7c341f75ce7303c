#pragma once

#include "proto/storage.pb.h"
#include "rpc/transport.h"
#include "storage/ledger/storage_status.h"

namespace heddle::storage_methods {

inline constexpr uint32_t kReaderRoles = kClientRole | kCoordinatorRole;

using PutMethod = Method<v1::PutObjectRequest, v1::PutObjectResponse>;
using GetMethod = Method<v1::GetObjectsRequest, v1::GetObjectsResponse>;
template <typename Response>
using ListMethod = Method<v1::ListEntriesRequest, Response>;

// Readers put chunks too, when they write one back to a majority.
inline constexpr PutMethod kPutChunk{"/heddle.v1.Storage/PutChunk", kReaderRoles | kWorkerRole};
inline constexpr PutMethod kPutBlock{"/heddle.v1.Storage/PutBlock", kReaderRoles};
inline constexpr Method<v1::CopyChunksRequest, v1::PutObjectResponse> kCopyChunks{
    "/heddle.v1.Storage/CopyChunks", kReaderRoles};
inline constexpr GetMethod kGetChunks{"/heddle.v1.Storage/GetChunks", kReaderRoles | kStorageRole};
inline constexpr GetMethod kGetBlocks{"/heddle.v1.Storage/GetBlocks",
                                      kReaderRoles | kStorageRole | kWorkerRole};
// Lists chunks with their summaries.
inline constexpr ListMethod<v1::ListChunksResponse> kListChunks{"/heddle.v1.Storage/ListChunks",
                                                                kReaderRoles};
// Lists all objects without summaries, during recovery too.
inline constexpr ListMethod<v1::ListEntriesResponse> kListObjects{"/heddle.v1.Storage/ListObjects",
                                                                  kStorageRole | kCoordinatorRole};
inline constexpr Method<v1::ExchangeEpochRequest, v1::ExchangeEpochResponse> kExchangeEpoch{
    "/heddle.v1.Storage/ExchangeEpoch", kStorageRole};
inline constexpr Method<v1::DeleteStoredRunRequest, v1::PutObjectResponse> kDeleteRun{
    "/heddle.v1.Storage/DeleteRun", kCoordinatorRole};
inline constexpr Method<v1::StorageStatusRequest, v1::StorageStatusResponse> kGetStatus{
    "/heddle.v1.Storage/GetStatus", kReaderRoles};
inline constexpr Method<v1::PutCatalogRequest, v1::PutObjectResponse> kPutCatalog{
    "/heddle.v1.Storage/PutCatalog", kCoordinatorRole};
inline constexpr Method<v1::ListCatalogRequest, v1::ListCatalogResponse> kListCatalog{
    "/heddle.v1.Storage/ListCatalog", kCoordinatorRole | kStorageRole};

// The most IDs in one GetObjectsRequest.
inline constexpr int kMaxRequestedObjectCount = 256;

// A node of a further group stores its GroupState in its own catalog, as the write number of this
// key. Recovery then restores it like any record.
inline constexpr char kGroupStateKey[] = "group_state";

// Sets the members of `status` that a node reports.
void copy_status(const v1::StorageStatusResponse& response, StorageStatus& status);

}  // namespace heddle::storage_methods
