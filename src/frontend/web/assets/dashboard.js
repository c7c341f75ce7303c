// Selects the view by the URL fragment (#runs, #runs/ID or #nodes) and polls its data.

const POLL_INTERVAL_MS = 2000;

const main = document.querySelector("main");
const connectionError = createElement("span", { id: "error", role: "alert" });
let navigationCount = 0;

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

// The list has no totals for a running run, so they come from its status.
async function fetchRunList() {
  const list = JSON.parse(await fetchText("runs"));
  await Promise.allSettled(list.runs.filter((run) => run.status === "running").map(async (run) => {
    const { programs } = JSON.parse(await fetchText("run", { run: run.run_id }));
    run.schedule_count = sumValues(programs.map(countSchedules));
    run.bug_count = sumValues(programs.map((program) => program.bugs.length + program.sampled_bugs.length));
  }));
  return JSON.stringify(list);
}

// Calls `showData` whenever the JSON text from `fetchData` changes, until the next navigation.
async function pollData(fetchData, showData) {
  const navigation = ++navigationCount;
  let shownText = null;
  while (navigation === navigationCount) {
    if (!document.hidden || shownText === null) {
      const result = await fetchData().catch((error) => error);
      if (navigation !== navigationCount) return;
      const isError = result instanceof Error;
      connectionError.textContent = isError ? `Cannot update: ${result.message}` : "";
      if (isError && shownText === null) {
        updateChildren(main, createCard("Cannot show this view", createElement("p", {}, result.message),
          createElement("a", { href: "#runs" }, "List the runs")));
      } else if (!isError && result !== shownText) {
        shownText = result;
        showData(JSON.parse(result));
      }
    }
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

function showSelectedView() {
  const [section, run] = location.hash.slice(1).split("/");
  main.replaceChildren();
  document.title = "Heddle";
  if (section === "nodes") {
    pollData(() => fetchText("nodes"), (status) => updateChildren(main, createNodeView(status)));
  } else if (run) {
    const view = new RunView((program, prefix) => fetchTrace({ run, program, prefix }));
    pollData(() => fetchText("run", { run }), (report) => view.showReport(report));
  } else {
    pollData(fetchRunList, (list) => updateChildren(main, createRunList(list)));
  }
}

document.querySelector("nav").append(
  createElement("a", { href: "#runs" }, "Runs"), createElement("a", { href: "#nodes" }, "Nodes"), connectionError);
addEventListener("hashchange", showSelectedView);
showSelectedView();
