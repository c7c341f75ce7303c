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

// Calls `showData` whenever the data of `route` changes, until the next navigation.
async function pollRoute(route, parameters, showData) {
  const navigation = ++navigationCount;
  let shownText = null;
  while (navigation === navigationCount) {
    if (!document.hidden || shownText === null) {
      const result = await fetchText(route, parameters).catch((error) => error);
      if (navigation !== navigationCount) return;
      const isError = result instanceof Error;
      connectionError.textContent = isError ? `Cannot update: ${result.message}` : "";
      if (!isError && result !== shownText) {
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
    pollRoute("nodes", {}, (status) => main.replaceChildren(createNodeView(status)));
  } else if (run) {
    const view = new RunView((program, prefix) => fetchText("trace", { run, program, prefix })
      .then(JSON.parse, (error) => ({ error: error.message })));
    pollRoute("run", { run }, (report) => view.showReport(report));
  } else {
    pollRoute("runs", {}, (list) => main.replaceChildren(createRunList(list)));
  }
}

document.querySelector("nav").append(
  createElement("a", { href: "#runs" }, "Runs"), createElement("a", { href: "#nodes" }, "Nodes"), connectionError);
addEventListener("hashchange", showSelectedView);
showSelectedView();
