// The view of one run, for the HTML report and the dashboard. A report is format_run_view_json.

const STATUS_COLORS = { complete: "success", running: "accent", incomplete: "warning", sampled: "muted" };
// Higher preemption counts share the last column.
const MAX_PREEMPTION_COLUMN_COUNT = 5;
const MAX_CAUSE_COUNT = 3;
const MAX_CAUSE_LENGTH = 120;
const MAX_TRACE_RETRY_DELAY_MS = 60000;

function createStatusBadge(status, isSample) {
  const text = isSample && status !== "running" ? "sampled" : status;
  return createBadge(text, STATUS_COLORS[text]);
}

function createBugBadge(bugCount) {
  return bugCount > 0 && createBadge(formatQuantity(bugCount, "bug"), "failure");
}

function sumValues(values) {
  return values.reduce((sum, value) => sum + value, 0);
}

function countSchedules(program) {
  return program.schedule_count + program.sample_count;
}

function countBugs(program) {
  return program.bugs.length + program.sampled_bugs.length;
}

// The notes give the cause of a stall.
function createFinishMetric({ estimated_remaining_seconds: seconds, reaches_deadline, stall_cause }) {
  if (stall_cause) return ["Progress", "stalled", "failure"];
  const text = seconds === null ? "\u2013" : seconds > 365 * 86400 ? "over a year" : formatDuration(seconds);
  return [reaches_deadline ? "Deadline in" : "Estimated finish in", text];
}

function createMetrics({ programs, statistics, status, sample }) {
  const sumPrograms = (getValue) => sumValues(programs.map(getValue));
  const bugCount = sumPrograms((program) => countBugs(program));
  const completeCount = programs.filter((program) => program.status === "complete").length;
  const timeMetrics = status === "running"
    ? [["Schedules per second", formatCount(statistics.schedules_per_second)],
      createFinishMetric(statistics)]
    : [["Wall time", formatDuration(statistics.wall_seconds)],
      ["CPU time", formatDuration(sumPrograms((program) => program.statistics.cpu_seconds))]];
  const metrics = [
    [sample ? "Schedules sampled" : "Schedules explored", formatCount(sumPrograms(countSchedules))],
    ["Programs complete", `${completeCount} of ${programs.length}`],
    ["Bugs", formatCount(bugCount), bugCount > 0 ? "failure" : ""],
    ...timeMetrics,
  ];
  return createElement("div", { class: "metrics" }, metrics.map(([label, value, color = ""]) =>
    createElement("div", { class: "card" },
      createElement("span", { class: "muted" }, label), createElement("strong", { class: color }, value))));
}

// The schedules with `firstCount` to `lastCount` preemptions. Only the pass of the bound has an
// estimated size, so an earlier pass has an empty bar until it is covered.
function createPassProgress(program, firstCount, lastCount) {
  if (firstCount > program.bound) return null;
  const count = sumValues(program.schedule_counts_by_preemptions.slice(firstCount, lastCount + 1));
  const isCovered = (program.completed_bound ?? -1) >= Math.min(lastCount, program.bound);
  const estimatedTotal = lastCount >= program.bound && program.statistics.estimate?.schedule_count;
  const remainingCount = Math.max(1, estimatedTotal - program.schedule_count);
  const value = isCovered ? 1 : estimatedTotal ? Math.min(0.98, count / (count + remainingCount)) : 0;
  return createElement("div", { class: `progress ${isCovered ? "success" : STATUS_COLORS[program.status]}` },
    formatCount(count), isCovered && " \u2713", createElement("progress", { value }));
}

// The notes below the table have the whole text.
function createIncompleteCauses(program, stopReason) {
  const causes = program.blocked.map(({ cause }) => `blocked: ${cause}`);
  if (program.divergence_count > 0) causes.unshift("nondeterministic");
  const pendingCount = program.unexplored_prefix_count - program.divergence_count -
    sumValues(program.blocked.map((group) => group.prefix_count));
  if (stopReason && pendingCount > 0) causes.unshift(`stopped: ${stopReason}`);
  return causes.slice(0, MAX_CAUSE_COUNT).map((cause) => createElement("p", { class: "cause warning", title: cause },
    cause.length > MAX_CAUSE_LENGTH ? `${cause.slice(0, MAX_CAUSE_LENGTH)}\u2026` : cause));
}

function createProgramTable({ programs, sample, stop_reason }) {
  const maxBound = Math.max(...programs.map((program) => program.bound));
  const columnCount = sample ? 0 : Math.min(maxBound + 1, MAX_PREEMPTION_COLUMN_COUNT);
  const passes = Array.from({ length: columnCount }, (_, count) =>
    [count, count === columnCount - 1 ? maxBound : count]);
  const passHeadings = passes.map(([first, last]) =>
    first === last ? formatQuantity(first, "preemption") : `${first} to ${last} preemptions`);
  const hasSwitchColumn = programs.some((program) => program.completed_switches !== null);
  return createTable(["Program", "Bugs", "Status", "Limits", ...(hasSwitchColumn ? ["Completed switches"] : []),
    ...passHeadings, "Schedules", "Unexplored"],
    programs.map((program) => [
      createName(program.name),
      createBugBadge(countBugs(program)),
      [createStatusBadge(program.status, sample),
        program.status === "incomplete" && createIncompleteCauses(program, !sample && stop_reason),
        program.caveats.map((caveat) => createElement("p", { class: "cause warning" }, caveat))],
      !sample && `bound ${program.bound}${program.max_switches === null ? "" : `, max_switches ${program.max_switches}`}` +
        (program.max_switch_step ? `, max_switch_step ${program.max_switch_step}` : "") +
        (program.reached_loop_limit ? `, max_loop_iterations ${program.max_loop_iterations}` : ""),
      ...(hasSwitchColumn ? [program.completed_switches !== null && formatCount(program.completed_switches)] : []),
      ...passes.map(([first, last]) => createPassProgress(program, first, last)),
      formatCount(countSchedules(program)),
      !sample && program.status !== "running" && formatCount(program.unexplored_prefix_count),
    ]));
}

// Lists each distinct note once, with the programs that it applies to.
function createProgramNotes(programs) {
  const namesByNote = new Map();
  for (const program of programs) {
    for (const note of [program.model, ...program.notes]) {
      if (!namesByNote.has(note)) namesByNote.set(note, []);
      namesByNote.get(note).push(program.name);
    }
  }
  return createElement("ul", { class: "muted" }, [...namesByNote].map(([note, names]) =>
    createElement("li", {}, note, names.length < programs.length && ` (${names.join(", ")})`)));
}

function describeTimes({ statistics, start_unix_time_ms, deadline_ms }) {
  const deadline = deadline_ms === null ? "no deadline" : `deadline ${formatTime(start_unix_time_ms + deadline_ms)}`;
  return `Submitted ${formatTime(statistics.submit_unix_time_ms)}; ${deadline}.`;
}

function createRunSummary(report) {
  const bugCount = sumValues(report.programs.map((program) => countBugs(program)));
  return createElement("div", { class: "stack" },
    createElement("div", {},
      createElement("div", { class: "row" },
        createElement("h1", {}, createElement("bdi", {}, report.statistics.label || "Run")),
        createCode(report.run_id), createStatusBadge(report.status, report.sample), createBugBadge(bugCount)),
      [report.summary, describeTimes(report), ...report.notes]
        .map((line) => createElement("p", { class: "muted" }, line))),
    createMetrics(report),
    createThroughputChart(report.throughput, report.start_unix_time_ms, report.statistics.submit_unix_time_ms));
}

// preemption_count includes the deviations.
function describeBugCounts({ preemption_count, deviation_count, schedule_count }) {
  const deviations = deviation_count > 0 ? ` and ${formatQuantity(deviation_count, "deviation")}` : "";
  return `${formatQuantity(preemption_count - deviation_count, "preemption")}${deviations}; ` +
    `found in ${formatQuantity(schedule_count, "schedule")}`;
}

class RunView {
  #summary = createElement("div", { class: "stack" });
  #bugs = createElement("div", { class: "stack", id: "bugs" });
  #programs = createElement("div", { class: "stack", id: "programs" });
  #timing = createElement("div", { class: "stack", id: "timing" });
  #bugCardsByKey = new Map();
  #loadTrace;

  // `loadTrace(programName, prefix)` resolves to a trace or rejects.
  // Without it, the report's own are shown.
  constructor(loadTrace) {
    this.#loadTrace = loadTrace;
  }

  // Cards of bugs that are already shown stay in the document, with their selection and scrolling.
  showReport(report) {
    document.title = `Heddle: ${report.run_id}`;
    if (!this.#summary.isConnected) {
      document.querySelector("main").replaceChildren(this.#summary, this.#programs, this.#bugs, this.#timing);
    }
    updateChildren(this.#summary, createRunSummary(report));
    updateChildren(this.#programs,
      createCard("Programs", createProgramTable(report), createProgramNotes(report.programs)));
    updateChildren(this.#timing, ...[createTimingCard(report.statistics.timing, report.timing_chart)].filter(Boolean));
    const previousCards = this.#bugCardsByKey;
    this.#bugCardsByKey = new Map();
    for (const program of report.programs) {
      for (const bug of [...program.bugs, ...program.sampled_bugs, ...program.timing_assumptions]) {
        const key = JSON.stringify([program.name, bug.kind, bug.location, bug.prefix, bug.output, bug.deviations]);
        const card = previousCards.get(key) ?? this.#bugs.appendChild(this.#createBugCard(program, bug));
        updateChildren(card.querySelector(".bug-count"), new Text(describeBugCounts(bug)));
        previousCards.delete(key);
        this.#bugCardsByKey.set(key, card);
      }
    }
    for (const card of previousCards.values()) card.remove();
  }

  #createBugCard(program, bug) {
    return createElement("section", { class: "card bug" },
      createElement("div", { class: "row" },
        bug.kind === "timing_assumption" ? createBadge(`${bug.kind} (no bug)`, "warning") : createBadge(bug.kind, "failure"),
        bug.baseline_status === "new" && createBadge("new", "warning"),
        createElement("h3", {}, createName(program.name)),
        createCode(bug.location), createElement("span", { class: "muted bug-count" })),
      createElement("p", { class: "message" }, bug.message),
      bug.deviations.map((text) => createElement("p", { class: "deviation warning" }, text)),
      createElement("pre", { class: "command" }, bug.replay_command),
      this.#loadTrace ? this.#createTracePlaceholder(program, bug) : bug.trace && createTraceView(bug.trace, bug),
      bug.output && createDetails("Output", createElement("pre", { class: "output" }, bug.output)));
  }

  // Loading a trace runs the program, so it waits until the placeholder is visible.
  #createTracePlaceholder(program, bug) {
    const placeholder = createElement("p", { class: "muted" }, "Replaying\u2026");
    new IntersectionObserver(async (entries, observer) => {
      if (!entries.some((entry) => entry.isIntersecting)) return;
      observer.disconnect();
      for (let delayMs = 1000; placeholder.isConnected; delayMs = Math.min(2 * delayMs, MAX_TRACE_RETRY_DELAY_MS)) {
        try {
          placeholder.replaceWith(createTraceView(await this.#loadTrace(program.name, bug.prefix_argument), bug));
        } catch (error) {
          placeholder.textContent = `No timeline yet; retrying. ${error.message}`;
          await new Promise((resolve) => setTimeout(resolve, delayMs));
        }
      }
    }).observe(placeholder);
    return placeholder;
  }
}
