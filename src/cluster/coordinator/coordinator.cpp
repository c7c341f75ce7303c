#include "cluster/coordinator/coordinator.h"

#include <algorithm>

#include "base/address.h"
#include "base/text.h"
#include "cluster/coordinator/demand_monitor.h"
#include "cluster/coordinator/permissions.h"
#include "cluster/coordinator/run_service.h"
#include "cluster/coordinator/storage_manager.h"
#include "search/schedule/binary_codec.h"

namespace heddle {

class Coordinator::Service {
 public:
  Service(EventLoop& loop, Transport& transport, MetadataStore& metadata,
          CoordinatorOptions options)
      : loop_(loop),
        transport_(transport),
        options_(std::move(options)),
        ledger_(loop, transport,
                {options_.storage_node_names, kTuning.lifecycle.ledger_timeout_ms,
                 std::bind_front(&Service::read_storage_map, this)}),
        catalog_(ledger_, metadata,
                 {[this] { handle_catalog_change(); },
                  [this, &transport] { announce_catalog_change(transport); }}),
        membership_(loop, metadata, options_, [this] { scheduler_.request_round(); }),
        workers_(loop, std::bind_front(&Service::handle_worker_event, this)),
        maintenance_tasks_(ledger_, catalog_, membership_, options_.retention),
        scheduler_(loop, options_, catalog_, membership_, workers_, runs_),
        stall_monitor_(ledger_, membership_, workers_, runs_),
        storage_manager_(transport, {options_, ledger_, catalog_, membership_, runs_}),
        run_service_(loop, transport,
                     {ledger_, catalog_, runs_, scheduler_, stall_monitor_, storage_manager_,
                      maintenance_tasks_, options_.check_storage}) {
    serve_method(transport, kHeartbeatMethod, std::bind_front(&Service::handle_heartbeat, this));
    serve_method(transport, kGetNodesMethod, std::bind_front(&Service::get_nodes, this));
    serve_method(transport, kDrainWorkerMethod, std::bind_front(&Service::drain_worker, this));
    serve_method(transport, kCountChangesMethod,
                 std::bind_front(&Catalog::read_change_count, &catalog_));
    serve_method(transport, kRefreshCatalogMethod,
                 std::bind_front(&Service::refresh_catalog, this));
  }

  CoordinatorStatus get_status() const {
    CoordinatorStatus status{.node_name = options_.node_name,
                             .is_reachable = true,
                             .is_ready = catalog_.is_readable() && membership_.is_member(),
                             .granted_range_count = scheduler_.get_grant_count()};
    for (const auto& [run_id, run] : runs_) {
      for (const ProgramState& program : run->get_programs()) {
        if (program.is_finished) continue;
        const std::vector<Prefix>& keys = program.get_partition_keys();
        status.partition_count +=
            std::count_if(keys.begin(), keys.end() - 1, [&](const Prefix& key) {
              return membership_.owns_partition(program.get_partition_number(key));
            });
      }
    }
    return status;
  }

  size_t get_active_run_count() const {
    return std::ranges::count_if(runs_,
                                 [](const auto& entry) { return !entry.second->get_seal_error(); });
  }

 private:
  void read_storage_map(const Callback<StorageMap>& on_map) {
    catalog_.refresh_copy(chain_callback(
        on_map, [this, on_map](std::monostate) { on_map(ledger_.get_storage_map()); }));
  }

  void handle_catalog_change() {
    std::erase_if(runs_, [&](const auto& entry) {
      const RunInfo* run = catalog_.find_run(entry.first);
      return run == nullptr || run->is_sealed() ||
             run->generation != entry.second->get_info().generation;
    });
    const ActiveRunContext context{
        ledger_, catalog_, options_.coordinator_names.size(),
        [this] { scheduler_.request_round(); },
        std::bind_front(&MaintenanceTasks::forget_uploads, &maintenance_tasks_)};
    for (const auto& [run_id, info] : catalog_.get_runs()) {
      if (info.is_sealed()) continue;
      std::unique_ptr<ActiveRun>& run = runs_[run_id];
      if (!run) run = std::make_unique<ActiveRun>(context, info, !catalog_.is_rebuilt());
      run->update_info(info);
    }
    storage_manager_.update_placement();
    run_service_.respond_to_finished_queries();
    scheduler_.request_round();
  }

  void announce_catalog_change(Transport& transport) const {
    const v1::ClusterQuery request;
    for (const std::string& name : options_.coordinator_names) {
      if (name == options_.node_name) continue;
      call_method(transport, name, kRefreshCatalogMethod, request,
                  kTuning.lifecycle.ledger_timeout_ms,
                  [](const Result<v1::ControlAcknowledgement>&) {});
    }
  }

  void handle_heartbeat(v1::HeartbeatRequest request, Callback<v1::HeartbeatResponse> respond) {
    heartbeat_counter_.add_value();
    respond = storage_manager_.handle_heartbeat(request, std::move(respond));
    const bool needs_round =
        !request.is_renewal() &&
        (scheduler_.has_spare_slot() || std::ranges::any_of(request.slots(), is_spare_slot));
    workers_.handle_heartbeat(std::move(request), std::move(respond), membership_.is_member());
    if (needs_round) scheduler_.request_round();
  }

  void handle_worker_event(const std::string& worker_name, const v1::WorkerEvent& event) {
    for (const v1::ProgramReference* reference :
         {&event.acknowledged_lease().program(), &event.released_pieces().program(),
          &event.estimate().program(), &event.acknowledged_batch().program(),
          &event.check().program()}) {
      const auto run = runs_.find(reference->run_id());
      if (run == runs_.end()) continue;
      run->second->record_event(worker_name, event);
      if (event.has_acknowledged_lease() || event.has_acknowledged_batch() || event.has_check()) {
        scheduler_.request_round();
      }
    }
    if (event.has_uploaded_run_id()) maintenance_tasks_.record_upload(event.uploaded_run_id());
  }

  void get_nodes(const v1::ClusterQuery& /*request*/,
                 const Callback<v1::GetNodesResponse>& respond) {
    std::vector<WorkerStatus> workers;
    const int64_t now_ms = loop_.get_monotonic_time_ms();
    for (const auto& [name, worker] : workers_.get_workers()) {
      if (worker.is_forgotten(now_ms)) continue;
      WorkerStatus& status = workers.emplace_back(worker.build_status(now_ms));
      const std::string* fault_run_id = catalog_.find_drain(name);
      if (fault_run_id == nullptr || fault_run_id->empty()) continue;
      if (worker.is_live) status.health = WorkerHealth::kFaulty;
      status.fault = "it computed wrong records in run " + *fault_run_id +
                     "; after its repair, `heddle drain --undo` returns it to service";
    }
    v1::GetNodesResponse response;
    response.set_coordinator(encode_fields(get_status()));
    response.set_workers(encode_fields(workers));
    response.set_storage_map(encode_storage_map(ledger_.get_storage_map()));
    respond(std::move(response));
  }

  void refresh_catalog(const v1::ClusterQuery& /*request*/,
                       const Callback<v1::ControlAcknowledgement>& respond) {
    catalog_.refresh_copy(chain_callback(
        respond, [respond](std::monostate) { respond(v1::ControlAcknowledgement()); }));
  }

  void drain_worker(const v1::DrainWorkerRequest& request,
                    const Callback<v1::ChangeOutcome>& respond) {
    // The client checks the name against its cluster file, which may be newer than this node's.
    const auto check_worker = [name = request.worker_name(), caller = transport_.get_caller()] {
      check_administrator(caller, "drain a worker");
      if (is_host_name(name)) return;
      throw Error(ErrorCode::kNotFound, quote_text(name) + " is not the name of a worker");
    };
    catalog_.drain_worker(request, check_worker, respond);
  }

  EventLoop& loop_;
  Transport& transport_;
  const CoordinatorOptions options_;
  LedgerClient ledger_;
  Catalog catalog_;
  Membership membership_;
  WorkerRegistry workers_;
  MaintenanceTasks maintenance_tasks_;
  ActiveRunMap runs_;
  ClusterScheduler scheduler_;
  StallMonitor stall_monitor_;
  StorageManager storage_manager_;
  RunService run_service_;
  DemandMonitor demand_monitor_{loop_, runs_};
  Counter heartbeat_counter_{"heddle_coordinator_heartbeats_total", "Heartbeats received."};
};

Coordinator::Coordinator(EventLoop& loop, Transport& transport, MetadataStore& metadata,
                         CoordinatorOptions options)
    : service_(std::make_unique<Service>(loop, transport, metadata, std::move(options))) {}

Coordinator::~Coordinator() = default;

CoordinatorStatus Coordinator::get_status() const { return service_->get_status(); }

size_t Coordinator::get_active_run_count() const { return service_->get_active_run_count(); }

}  // namespace heddle
