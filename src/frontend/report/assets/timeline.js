// Draws a trace (the JSON of `heddle replay`) with a row per thread and a column per step.

const TIMELINE_LABEL_WIDTH = 64;
const PROCESS_LABEL_WIDTH = 76;
const TIMELINE_MARGIN = 60;
const TIMELINE_ROW_HEIGHT = 24;
const TIMELINE_WIDTH = 920;
const MIN_LABELED_COLUMN_WIDTH = 18;
const STEP_NUMBER_DIGIT_WIDTH = 7;
const BLOCKING_KINDS = ["deadlock", "hang"];
const ENDING_KINDS = ["assertion", "crash", "exit_code", "timing_assumption"];
const MEMORY_KINDS = ["data_race", "use_after_free", "buffer_overflow", "uninitialized_read"];

function describeStep(step) {
  const parts = [step.operation, step.object, step.value, step.memory_order, step.location, ...step.deviations];
  return `step ${step.index}: ${parts.filter(Boolean).join("  ")}`;
}

function listMarkedSites(trace) {
  return trace.findings.filter(({ kind }) => [...BLOCKING_KINDS, ...MEMORY_KINDS].includes(kind))
    .flatMap(({ kind, sites }) => sites.map((site) => ({ kind, site })));
}

// Returns null if the trace has one process.
function mapThreadsToProcesses(trace) {
  const items = [...trace.steps, ...trace.findings.flatMap(({ sites }) => sites)];
  if (new Set(items.map(({ process }) => process)).size <= 1) return null;
  return new Map(items.map(({ thread, process }) => [thread, process]));
}

function nameThread(thread, processes) {
  return `${thread ? `thread ${thread}` : "main"}${processes ? `, pid ${processes.get(thread)}` : ""}`;
}

function describeSite(kind, site) {
  const parts = [site.description, site.object && `(${site.object})`, site.location && `at ${site.location}`];
  return `${kind}: thread ${site.thread}: ${parts.filter(Boolean).join(" ")}`;
}

// The runtime does not record the step of a plain access, so the column of a memory finding is the
// first by which all of its threads have taken their last step. Other findings end the schedule.
function findFailureColumn({ steps, findings }) {
  if (!MEMORY_KINDS.includes(findings[0]?.kind)) return steps.length - 1;
  const columns = findings[0].sites.map((site) => steps.findLastIndex((step) => step.thread === site.thread));
  // The main thread's last step is usually far behind its access.
  const otherColumns = columns.filter((column) => steps[column]?.thread > 0);
  return Math.max(0, ...(otherColumns.length > 0 ? otherColumns : columns));
}

function createTimeline(trace) {
  const { steps } = trace;
  const threads = [...new Set([...steps, ...listMarkedSites(trace).map(({ site }) => site)].map(({ thread }) => thread))]
    .sort((left, right) => left - right);
  const processes = mapThreadsToProcesses(trace);
  const columnWidth = Math.min(56, Math.max(10, TIMELINE_WIDTH / steps.length));
  const hasLabels = columnWidth >= MIN_LABELED_COLUMN_WIDTH;
  const getX = (column) => TIMELINE_MARGIN + (column + 0.5) * columnWidth;
  const getY = (thread) => 28 + threads.indexOf(thread) * TIMELINE_ROW_HEIGHT;
  const numberY = 26 + threads.length * TIMELINE_ROW_HEIGHT;
  const labelY = numberY + 14;
  const width = getX(steps.length) + 20;
  // Other findings do not arise in the last step. The runtime does not record the step of a plain
  // access, so a memory finding marks the whole rows of its threads.
  const endsInFailure = trace.findings.some(({ kind }) => ENDING_KINDS.includes(kind));
  const bands = listMarkedSites(trace).map(({ kind, site }) => {
    const isBlocked = BLOCKING_KINDS.includes(kind);
    const firstColumn = isBlocked ? steps.findLastIndex((step) => step.thread === site.thread) : -1;
    const d = `M${getX(firstColumn + 0.5)} ${getY(site.thread)}H${width}`;
    return [
      createSvgElement("path", { class: "involved", d }),
      isBlocked && createSvgElement("circle", { class: "failure", cx: getX(steps.length), cy: getY(site.thread), r: 6 },
        createSvgElement("title", {}, describeSite(kind, site))),
    ];
  });

  const rows = threads.map((thread) => createSvgElement("path", { class: "grid", d: `M0 ${getY(thread)}H${width}` }));
  // As many columns as fit have a number, the last one among them.
  const numberStride = Math.ceil((String(steps.at(-1).index).length + 1) * STEP_NUMBER_DIGIT_WIDTH / columnWidth);
  const numbers = steps.map((step, column) => (steps.length - 1 - column) % numberStride === 0 &&
    createSvgElement("text", { class: "step-number", x: getX(column), y: numberY, "text-anchor": "middle" }, String(step.index)));
  const edges = steps.slice(1).map((step, column) => {
    const previous = steps[column];
    const middleX = getX(column + 0.5);
    const kind = step.is_preemption ? "warning" : step.thread === previous.thread ? "accent" : "switch";
    const folding = step.index > previous.index + 1 ? "folded" : "";
    const d = `M${getX(column)} ${getY(previous.thread)}H${middleX}V${getY(step.thread)}H${getX(column + 1)}`;
    const label = { class: "warning preemption", x: middleX, y: 11, "text-anchor": "middle" };
    return [
      createSvgElement("path", { class: `line ${kind} ${folding}`, d }),
      step.is_preemption && createSvgElement("text", label, `\u25bc ${step.index}:${step.thread}`),
    ];
  });
  const markers = steps.map((step, column) => {
    const isFailure = endsInFailure && column === steps.length - 1;
    const color = isFailure ? "failure" : step.deviations.length > 0 ? "warning" : "accent";
    const circle = { class: color, cx: getX(column), cy: getY(step.thread), r: isFailure ? 6 : 4 };
    const label = { transform: `translate(${getX(column) + 3} ${labelY}) rotate(-35)`, "text-anchor": "end" };
    return [
      createSvgElement("circle", circle, createSvgElement("title", {}, describeStep(step))),
      step.deviations.length > 0 && createSvgElement("text",
        { class: "warning deviation", x: getX(column), y: getY(step.thread) - 7, "text-anchor": "middle" }, "\u25c6"),
      hasLabels && createSvgElement("text", label, step.operation),
    ];
  });
  const labelHeight = 4.5 * steps.reduce((length, step) => Math.max(length, step.operation.length), 0);
  const height = labelY + (hasLabels ? labelHeight : 0);
  const attributes = { class: "timeline", width, height, role: "img", "aria-label": "Interleaving" };
  return createElement("div", { class: "timeline-frame" },
    createSvgElement("svg", { width: TIMELINE_LABEL_WIDTH + (processes ? PROCESS_LABEL_WIDTH : 0), height },
      threads.map((thread) => createSvgElement("text", { x: 0, y: getY(thread) + 4 }, nameThread(thread, processes))),
      createSvgElement("text", { x: 0, y: numberY }, "step")),
    createElement("div", { class: "scroll", "data-failure-x": getX(findFailureColumn(trace)) },
      createSvgElement("svg", attributes, rows, bands, edges, markers, numbers)));
}

function createStepTable(trace) {
  const hasProcesses = mapThreadsToProcesses(trace) !== null;
  return createTable(
    ["Step", ...(hasProcesses ? ["Process"] : []), "Thread", "Switch", "Operation", "Object", "Value", "Memory order", "Location"],
    trace.steps.map((step) => [
      String(step.index),
      ...(hasProcesses ? [String(step.process)] : []),
      String(step.thread),
      step.is_preemption ? createBadge("preemption", "warning") : step.is_forced && "free",
      ...[step.operation, step.object, step.value, step.memory_order, step.location].map(createCode),
    ]));
}

function formatSite(site) {
  const frames = site.stack.map((frame) =>
    `    ${frame.function}  ${frame.file ? `${frame.file}:${frame.line}` : frame.module}`);
  return [`thread ${site.thread}: ${site.description} ${site.object}`, ...frames].join("\n");
}

// Folding keeps each forced switch, and a sample may have 100,000.
const MAX_DRAWN_STEP_COUNT = 1000;

// `fullTrace` is {error} if the schedule could not be replayed. Its other bugs are not shown.
function createTraceView(fullTrace, bug) {
  if (fullTrace.error) return createElement("p", { class: "warning" }, `No timeline: ${fullTrace.error}`);
  const findings = fullTrace.findings.filter(({ kind, location }) => kind === bug.kind && location === bug.location);
  const trace = { ...fullTrace, findings, steps: fullTrace.steps.slice(-MAX_DRAWN_STEP_COUNT) };
  const sites = trace.findings.flatMap((finding) => finding.sites);
  const { divergence } = trace;
  const foldedCount = trace.step_count - trace.steps.length;
  return createElement("div", { class: "trace" },
    divergence && createElement("p", { class: "warning" },
      `The replay diverged: expected ${divergence.expected}; actual ${divergence.actual}`),
    trace.steps.length > 0 && [
      createTimeline(trace),
      createElement("p", { class: "muted legend" },
        createElement("span", { class: "warning" }, "\u25bc"), " preemption (step:thread)",
        trace.deviation_count > 0 && ["; ", createElement("span", { class: "warning" }, "\u25c6"), " deviation"],
        foldedCount > 0 && `; dotted lines omit ${formatQuantity(foldedCount, "step")}`),
      listMarkedSites(trace).map(({ kind, site }) => createElement("p", { class: "site failure" }, describeSite(kind, site))),
      createDetails("Steps", createStepTable(trace)),
    ],
    sites.length > 0 && createDetails("Stacks", createElement("pre", {}, sites.map(formatSite).join("\n\n"))));
}

// Shows the trace in `slot`, scrolled to its failure. The details with `openTitles` are open.
function showTrace(slot, trace, bug, openTitles) {
  slot.replaceChildren(createTraceView(trace, bug));
  for (const details of slot.querySelectorAll("details")) {
    const table = details.querySelector(".scroll");
    details.addEventListener("toggle", () => table?.scrollTo(0, table.scrollHeight), { once: true });
    details.open = openTitles.includes(details.firstChild.textContent);
  }
  const timeline = slot.querySelector("[data-failure-x]");
  timeline?.scrollTo(timeline.dataset.failureX - 0.8 * timeline.clientWidth, 0);
}
