// Selects the view by the URL fragment (#runs, #runs/ID or #nodes) and polls its data.

const POLL_INTERVAL_MS = 2000;
// An outage is shown at most POLL_INTERVAL_MS plus this after its start.
const RESPONSE_TIMEOUT_MS = 2500;
// The view of a large run takes longer, and must not keep the cluster busy.
const SLOW_REQUEST_FACTOR = 3;

const main = document.querySelector("main");
const connectionError = createElement("span", { id: "error", role: "alert" });
const errorsByPoller = new Map();
let navigationCount = 0;
let shownPath = null;
let runView = null;

// The page's own query holds the token.
async function fetchText(route, parameters = {}) {
  const query = new URLSearchParams([...new URLSearchParams(location.search), ...Object.entries(parameters)]);
  const response = await fetch(`api/${route}?${query}`);
  const text = await response.text();
  if (!response.ok) throw new Error(text || response.statusText);
  return text;
}

// The server replays one schedule at a time, and waiting requests would take all of the browser's
// connections.
let lastTraceRequest = Promise.resolve();
function fetchTrace(parameters) {
  const navigation = navigationCount;
  const request = lastTraceRequest.then(() => {
    if (navigation !== navigationCount) throw new Error("The view has changed.");
    return fetchText("trace", parameters).then(JSON.parse);
  });
  lastTraceRequest = request.catch(() => {});
  return request;
}

function showError(poller, message) {
  if (message) errorsByPoller.set(poller, message);
  else errorsByPoller.delete(poller);
  const [firstMessage] = errorsByPoller.values();
  connectionError.textContent = firstMessage ? `Cannot update: ${firstMessage}` : "";
}

// Calls `showData` whenever the JSON text from `fetchData` changes, until the next navigation.
// `fetchData` yields null if nothing has changed. The cost of a slow request depends on the run, so
// its timeout and its interval follow from its last duration.
async function pollData(fetchData, showData, { isSlow = false } = {}) {
  const navigation = navigationCount;
  const poller = Symbol();
  let shownText = null;
  let timeoutMs = isSlow ? 10 * RESPONSE_TIMEOUT_MS : RESPONSE_TIMEOUT_MS;
  let intervalMs = POLL_INTERVAL_MS;
  while (navigation === navigationCount) {
    if (!document.hidden || shownText === null) {
      const startMs = performance.now();
      const timer = setTimeout(() => navigation === navigationCount && !errorsByPoller.has(poller) &&
        showError(poller, `no answer since ${new Date(Date.now() - timeoutMs).toLocaleTimeString()}`), timeoutMs);
      const result = await fetchData().catch((error) => error);
      clearTimeout(timer);
      if (navigation !== navigationCount) return;
      const hadError = errorsByPoller.has(poller);
      showError(poller, result instanceof Error && result.message);
      if (result instanceof Error) {
        if (main.querySelector("#placeholder")) showPlaceholder("Cannot show this view", result.message);
      } else if (result !== null) {
        // The duration of an outage says nothing about the cost.
        const durationMs = Math.min(performance.now() - startMs, hadError ? timeoutMs : Infinity);
        const scaledMs = isSlow ? SLOW_REQUEST_FACTOR * durationMs : 0;
        [timeoutMs, intervalMs] = [Math.max(RESPONSE_TIMEOUT_MS, scaledMs), Math.max(POLL_INTERVAL_MS, scaledMs / 2)];
        if (result !== shownText) showData(JSON.parse(result));
        shownText = result;
      }
    }
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  }
}

function showPlaceholder(title, message) {
  updateChildren(main, createElement("div", { id: "placeholder", "data-key": "placeholder" }, createCard(title,
    message && [createElement("p", {}, message), createElement("a", { href: "#runs" }, "List the runs")])));
}

// The list has no totals for a running run, so they come from its status.
function pollRunList() {
  let runs = null;
  let totalsByRun = {};
  const showList = () => updateChildren(main,
    createRunList({ runs: runs.map((run) => (run.status === "running" ? { ...run, ...totalsByRun[run.run_id] } : run)) }));
  const fetchTotals = async () => JSON.stringify(Object.fromEntries(await Promise.all(
    runs.filter((run) => run.status === "running").map(async ({ run_id: run }) =>
      [run, await fetchText("totals", { run }).then(JSON.parse, () => null)]))));
  const showTotals = (totals) => {
    totalsByRun = totals;
    showList();
  };
  pollData(() => fetchText("runs"), (list) => {
    const isFirst = runs === null;
    ({ runs } = list);
    showList();
    if (isFirst) pollData(fetchTotals, showTotals, { isSlow: true });
  });
}

// The cheap request for the version detects an outage, and spares that for a sealed run's view.
function pollRun(run) {
  const view = new RunView((bugCase) => fetchTrace({ run, program: bugCase.program, prefix: bugCase.prefix_argument }));
  let version;
  let shownVersion = null;
  const fetchView = async () => {
    const requestedVersion = version;
    if (requestedVersion !== null && requestedVersion === shownVersion) return null;
    const text = await fetchText("view", { run });
    shownVersion = requestedVersion;
    return text;
  };
  pollData(() => fetchText("version", { run }), (state) => {
    const isFirst = version === undefined;
    ({ version } = state);
    if (isFirst) pollData(fetchView, (report) => view.showReport(report), { isSlow: true });
  });
  return view;
}

function showSelectedView() {
  const { path } = parseFragment();
  if (path === shownPath) return runView?.showSelection();
  const [section, run] = path.split("/");
  [shownPath, runView] = [path, null];
  ++navigationCount;
  errorsByPoller.clear();
  showError();
  showPlaceholder("Loading\u2026");
  document.title = "Heddle";
  if (section === "nodes") {
    pollData(() => fetchText("nodes"), (status) => updateChildren(main, createNodeView(status)));
    // The health of the nodes has an answer even during an outage, and the list of runs has none.
    pollData(() => fetchText("runs"), () => {});
  } else if (run) {
    runView = pollRun(run);
  } else {
    pollRunList();
  }
}

document.querySelector("nav").append(
  createElement("a", { href: "#runs" }, "Runs"), createElement("a", { href: "#nodes" }, "Nodes"), connectionError);
addEventListener("hashchange", showSelectedView);
showSelectedView();
