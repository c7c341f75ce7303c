// The view of one run, for the HTML report and the dashboard. A report is format_run_view_json.

const STATUS_COLORS = { complete: "success", running: "accent", incomplete: "warning", sampled: "muted" };
const MAX_GROUP_ROW_COUNT = 8;
// With one of these parameters, the view shows only what it selects.
const SUBJECT_PARAMETERS = ["bug", "program", "cause", "depth"];

function createStatusBadge(status, isSample) {
  const text = isSample && status !== "running" ? "sampled" : status;
  return createBadge(text, STATUS_COLORS[text]);
}

function createBugBadge(bugCount) {
  return bugCount > 0 && createBadge(formatQuantity(bugCount, "bug"), "failure");
}

// The notes give the cause of a stall.
function createFinishMetric({ estimated_remaining_seconds: seconds, reaches_deadline, stall_cause }) {
  if (stall_cause) return ["Progress", "stalled", "failure"];
  const text = seconds === null ? "\u2013" : seconds > 365 * 86400 ? "over a year" : formatDuration(seconds);
  return [reaches_deadline ? "Deadline in" : "Estimated finish in", text];
}

function createMetrics({ programs, bugs, baseline, statistics, status, sample }) {
  const sumPrograms = (getValue) => sumValues(programs.map(getValue));
  const bugCount = bugs.filter(([example]) => example.status === "new").length;
  const timeMetrics = status === "running"
    ? [["Schedules per second", formatCount(statistics.schedules_per_second)],
      createFinishMetric(statistics)]
    : [["Wall time", formatDuration(statistics.wall_seconds)],
      ["CPU time", formatDuration(sumPrograms((program) => program.cpuTimeMs) / 1000)]];
  const metrics = [
    [baseline ? "New bugs" : "Distinct bugs", formatCount(bugCount), bugCount > 0 ? "failure" : ""],
    ["Programs complete", [formatCount(programs.filter(PROGRAM_FILTERS.complete).length),
      createElement("small", {}, ` of ${formatCount(programs.length)}`)]],
    [sample ? "Schedules sampled" : "Schedules explored", formatCount(sumPrograms((program) => program.scheduleCount))],
    ...timeMetrics,
  ];
  return createElement("div", { class: "metrics" }, metrics.map(([label, value, color = ""]) =>
    createElement("div", { class: "card" },
      createElement("span", { class: "muted" }, label), createElement("strong", { class: color }, value))));
}

function describeTimes({ statistics, start_unix_time_ms, deadline_ms }) {
  const deadline = deadline_ms === null ? "no deadline" : `deadline ${formatTime(start_unix_time_ms + deadline_ms)}`;
  return `Submitted ${formatTime(statistics.submit_unix_time_ms)}; ${deadline}.`;
}

function createRunHeading(report, hasSubject) {
  const totals = report.programs.length > 1 || report.baseline ? report.totals : [];
  return createElement("div", {},
    createElement("div", { class: "row" },
      createElement("h1", {}, createElement("bdi", {}, report.statistics.label || "Run")),
      createCode(report.run_id), createStatusBadge(report.status, report.sample),
      createBugBadge(sumValues(report.programs.map((program) => program.bugCount))),
      hasSubject && createLink({}, "Show the whole run")),
    [report.summary, ...(hasSubject ? [] : [...totals, describeTimes(report)]), ...report.notes]
      .map((line) => createElement("p", { class: "muted" }, line)));
}

// `parameter` selects the programs of a group.
function createGroupCard(title, parameter, groups) {
  const createRows = (rows) => createTable([], rows.map(({ key, description, program_indexes }) => [
    createLink({ [parameter]: key }, formatQuantity(program_indexes.length, "program")),
    createElement("span", { class: "message" }, description),
  ]), rows.map(({ key }) => key));
  const remainder = groups.slice(MAX_GROUP_ROW_COUNT, PROGRAM_PAGE_SIZE);
  return groups.length > 0 && createElement("section", { id: `${parameter}-groups`, class: "card groups", "data-key": parameter },
    createElement("h2", {}, title), createRows(groups.slice(0, MAX_GROUP_ROW_COUNT)),
    remainder.length > 0 && createDetails(`${remainder.length} more of ${formatCount(groups.length)}`, createRows(remainder)));
}

function createNextStepCard(steps) {
  return steps.length > 0 && createElement("section", { id: "next-steps", class: "card" },
    createElement("h2", {}, "Next steps"),
    createElement("ol", {}, steps.map(({ text, command }) =>
      createElement("li", {}, text, command && createElement("pre", { class: "next-command" }, command)))));
}

class RunView {
  #heading = createElement("div", { class: "stack" });
  #bugs;
  #groups = createElement("div", { class: "stack" });
  #programs = new ProgramList();
  #charts = createElement("div", { class: "stack", id: "timing" });
  #report;
  #shownSubject;
  #shownPage;

  // `loadTrace(bugCase)` resolves to a trace or rejects.
  constructor(loadTrace) {
    this.#bugs = new BugList(loadTrace);
  }

  showReport(report) {
    this.#report = { ...report, programs: decodePrograms(report) };
    document.title = `Heddle: ${report.run_id}`;
    if (!this.#heading.isConnected) {
      document.querySelector("main")
        .replaceChildren(this.#heading, this.#bugs.element, this.#groups, this.#programs.element, this.#charts);
    }
    this.showSelection();
  }

  // Call it whenever the URL's fragment changes.
  showSelection() {
    const report = this.#report;
    if (!report) return;
    const { selection } = parseFragment();
    const hasSubject = SUBJECT_PARAMETERS.some((name) => selection[name]);
    const subject = JSON.stringify(SUBJECT_PARAMETERS.map((name) => selection[name]));
    if (subject !== this.#shownSubject) {
      this.#bugs.element.replaceChildren();
      scrollTo(0, 0);
    } else if (selection.page !== this.#shownPage && this.#programs.element.getBoundingClientRect().top < 0) {
      this.#programs.element.scrollIntoView();
    }
    [this.#shownSubject, this.#shownPage] = [subject, selection.page];
    const selectGroups = (groups, parameter) => groups.filter(({ key }) => !hasSubject || key === selection[parameter]);
    updateChildren(this.#heading, createRunHeading(report, hasSubject), !hasSubject && createMetrics(report));
    this.#bugs.showBugs(selection.cause || selection.depth ? { ...report, bugs: [] } : report, selection);
    updateChildren(this.#groups,
      createGroupCard("Causes of blocking", "cause", selectGroups(report.blocking_causes, "cause")),
      createGroupCard("Depth of the unfinished programs", "depth", selectGroups(report.depths, "depth")),
      !hasSubject && createNextStepCard(report.next_steps));
    this.#programs.showPrograms(report, selection);
    updateChildren(this.#charts, ...(hasSubject ? [] : [
      createThroughputChart(report.throughput, report.start_unix_time_ms, report.statistics.submit_unix_time_ms),
      createTimingCard(report.statistics.timing, report.timing_chart)]));
  }
}

function showStoredReport(report) {
  const view = new RunView((bugCase) => bugCase.trace ?? { error: "the report was written without timelines" });
  addEventListener("hashchange", () => view.showSelection());
  view.showReport(report);
}
