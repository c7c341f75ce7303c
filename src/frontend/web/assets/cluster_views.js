// The list of runs and the health of the nodes.

const HEALTH_COLORS = { healthy: "success", unreachable: "failure", faulty: "failure", drained: "muted" };
const MAX_WORKER_ROW_COUNT = 100;

function getHealthColor(health) {
  return HEALTH_COLORS[health] ?? "warning";
}

function formatBytes(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, byteCount)) / 10));
  return `${(byteCount / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][exponent]}`;
}

function createRunList({ runs }) {
  if (runs.length === 0) return createCard("Runs", "There are no runs. Start one with heddle run.");
  return createCard("Runs", createTable(
    ["Run", "Suite", "Status", "Bugs", "Programs", "Schedules", "Submitted", "Wall time", "Limits"],
    runs.map((run) => [
      createElement("a", { href: `#runs/${encodeURIComponent(run.run_id)}` }, createCode(run.run_id)),
      createName(run.label),
      createStatusBadge(run.status, run.is_sample),
      run.bug_count === null ? "unknown" : createBugBadge(run.bug_count) || "0",
      formatCount(run.program_count),
      run.schedule_count === null ? "unknown" : formatCount(run.schedule_count),
      formatTime(run.submit_unix_time_ms),
      run.wall_seconds !== null && formatDuration(run.wall_seconds),
      !run.is_sample && createElement("span", { class: "muted message" }, run.limits),
    ]), runs.map((run) => run.run_id)));
}

function createNodeTable(nodes, headings, getCells) {
  return createTable(["Node", "Health", ...headings, "Error"], nodes.map((node) => [
    createName(node.name), createBadge(node.health, getHealthColor(node.health)),
    // Only a worker has last known figures.
    ...getCells(node).map((cell) => (!["unreachable", "unknown"].includes(node.health) || node.core_count > 0) && cell),
    createName(node.error),
  ]), nodes.map((node) => node.name));
}

function createWorkerCard(workers) {
  const countsByHealth = new Map();
  for (const { health } of workers) countsByHealth.set(health, (countsByHealth.get(health) ?? 0) + 1);
  const formatTotal = (key) => formatCount(sumValues(
    workers.filter((worker) => worker.health !== "unreachable").map((worker) => worker[key])));
  const listedWorkers = workers
    .toSorted((left, right) => (left.health === "healthy") - (right.health === "healthy"))
    .slice(0, MAX_WORKER_ROW_COUNT);
  return createCard("Workers",
    createElement("div", { class: "row" },
      [...countsByHealth].map(([health, count]) => createBadge(`${formatCount(count)} ${health}`, getHealthColor(health))),
      createElement("span", { class: "muted" },
        `${formatTotal("busy_core_count")} of ${formatTotal("core_count")} cores busy; ` +
        `${formatTotal("schedules_per_second")} schedules/s`)),
    createElement("div", { class: "nodes" }, workers.map((worker) => createElement("span",
      { class: `node ${getHealthColor(worker.health)}`, title: `${worker.name}: ${worker.health}` }))),
    createNodeTable(listedWorkers, ["Busy cores", "Schedules/s", "Spool", "Heartbeat age"], (worker) => [
      `${worker.busy_core_count} of ${worker.core_count}`,
      formatCount(worker.schedules_per_second),
      formatBytes(worker.spool_bytes),
      formatDuration(worker.heartbeat_age_ms / 1000),
    ]),
    workers.length > listedWorkers.length && createElement("p", { class: "muted" },
      `The table has ${listedWorkers.length} workers, unhealthy ones first. heddle cluster status lists all.`));
}

function createNodeView({ etcd_members, storage_nodes, coordinators, workers }) {
  return createElement("div", { class: "stack" },
    createCard("Storage nodes", createNodeTable(storage_nodes, ["Used", "Available", "Objects"], (node) =>
      [formatBytes(node.used_bytes), formatBytes(node.available_bytes), formatCount(node.object_count)])),
    createCard("Coordinators", createNodeTable(coordinators, ["Partitions", "Ranges granted"], (node) =>
      [formatCount(node.partition_count), formatCount(node.granted_range_count)])),
    etcd_members.length > 0 && createCard("etcd", createNodeTable(etcd_members, [], () => [])),
    createWorkerCard(workers));
}
