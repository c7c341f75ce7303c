// A card for each distinct bug. A bug is the array of its cases, and the first is its example.

const BUG_STATUS_COLORS = { new: "failure", known: "warning", unverified: "muted", fixed: "success", timing_assumption: "warning" };
const INITIAL_BUG_COUNT = 10;
const BUG_PAGE_SIZE = 100;
const MAX_NAMED_CASE_COUNT = 5;
// The cards with the most urgent status start open, unless they would push the rest out of view.
const MAX_INITIALLY_OPEN_COUNT = 3;
const MAX_TRACE_RETRY_DELAY_MS = 60000;

function isPresentBug({ status }) {
  return status === "new" || status === "known";
}

function getBugKey([{ id, kind }]) {
  return `${id} ${kind}`;
}

// preemption_count includes the deviations.
function describeBugCounts({ preemption_count, deviation_count, schedule_count, is_sampled }) {
  const deviations = deviation_count > 0 ? ` and ${formatQuantity(deviation_count, "deviation")}` : "";
  return `${formatQuantity(preemption_count - deviation_count, "preemption")}${deviations}; ` +
    `found in ${formatQuantity(schedule_count, is_sampled ? "random schedule" : "schedule")}`;
}

function createCaseList(cases) {
  const links = cases.slice(0, MAX_NAMED_CASE_COUNT).map(({ program, status }) => [
    createLink({ program, bug: cases[0].id }, createElement("bdi", {}, program)), status !== cases[0].status && ` (${status})`]);
  if (cases.length > links.length) links.push(createLink({ bug: cases[0].id }, `${formatCount(cases.length - links.length)} more`));
  return createElement("p", { class: "cases" }, "In ", links.map((link, index) => [index > 0 && ", ", link]));
}

class BugList {
  element = createElement("div", { class: "stack", id: "bugs" });
  #loadTrace;
  #examplesBySlotKey = new Map();
  #loadingSlots = new WeakSet();
  // A card's slot is replaced when the run finds a simpler example, and its open details stay open.
  #openTitlesByCardBody = new WeakMap();
  // Loading a trace runs the program, so it waits until its slot is visible.
  #observer = new IntersectionObserver((entries) => {
    for (const { target, isIntersecting } of entries) if (isIntersecting) this.#fillTraceSlot(target);
  });

  // `loadTrace(bugCase)` resolves to a trace or rejects.
  constructor(loadTrace) {
    this.#loadTrace = loadTrace;
  }

  showBugs(report, selection) {
    const selectedBugs = report.bugs
      .map((cases) => (selection.program ? cases.filter(({ program }) => program === selection.program) : cases))
      .filter(([example]) => example && (!selection.bug || example.id === selection.bug));
    const bugs = selectedBugs.filter(([{ status }]) => !selection.status || status === selection.status);
    const openKeys = new Set([...this.element.querySelectorAll(".bug[open]")].map((card) => card.dataset.key));
    const limit = Number(selection.bugs) || INITIAL_BUG_COUNT;
    const shownBugs = bugs.filter((cases, index) => index < limit || openKeys.has(getBugKey(cases)));
    const urgentBugs = bugs.filter(([{ status, replay_command }]) => replay_command && status === bugs[0][0].status);
    const startsOpen = (cases) => urgentBugs.length <= MAX_INITIALLY_OPEN_COUNT && urgentBugs.includes(cases);
    const statusChoices = Object.keys(BUG_STATUS_COLORS).map((status) =>
      [status, status === "new" && !report.baseline ? "bugs" : status.replace("_", " "),
        selectedBugs.filter(([example]) => example.status === status).length]);
    const hasFilter = selection.status || statusChoices.filter(([, , count]) => count > 0).length > 1;
    for (const slot of this.element.querySelectorAll(".trace-slot:has(.trace)")) {
      this.#openTitlesByCardBody.set(slot.parentElement,
        [...slot.querySelectorAll("details[open] > summary")].map((title) => title.textContent));
    }
    this.#examplesBySlotKey.clear();
    updateChildren(this.element,
      selectedBugs.length > 0 && createElement("div", { class: "row" }, createElement("h2", {}, "Bugs"),
        hasFilter && createFilterLinks(selection, "status", [["", "all", selectedBugs.length], ...statusChoices])),
      selectedBugs.length === 0 && selection.bug && createElement("p", { class: "warning" }, `No bug has the ID ${selection.bug}.`),
      ...shownBugs.map((cases) => this.#createCard(report, cases, startsOpen(cases))),
      bugs.length > shownBugs.length && createLink({ ...selection, bugs: limit + BUG_PAGE_SIZE },
        `Show more of the remaining ${formatCount(bugs.length - shownBugs.length)}`));
    this.#observer.disconnect();
    for (const slot of this.element.querySelectorAll(".trace-slot")) {
      if (!this.#loadingSlots.has(slot)) this.#observer.observe(slot);
    }
  }

  #createCard(report, cases, startsOpen) {
    const [bug] = cases;
    const output = report.texts[bug.output];
    const isTiming = bug.status === "timing_assumption";
    const attributes = { class: "card bug", "data-key": getBugKey(cases), ...(startsOpen && { open: "" }) };
    return createElement("details", attributes,
      createElement("summary", { class: "row" },
        report.baseline && !isTiming && createBadge(bug.status, BUG_STATUS_COLORS[bug.status]),
        createBadge(isTiming ? `${bug.kind} (no bug)` : bug.kind, isPresentBug(bug) ? "failure" : BUG_STATUS_COLORS[bug.status]),
        createCode(bug.location),
        createElement("h3", {}, cases.length === 1 ? createName(bug.program) : formatQuantity(cases.length, "program")),
        createElement("span", { class: "bug-id", "data-key": "id" }, createLink({ bug: bug.id }, createCode(bug.id)))),
      createElement("div", { class: "stack" },
        createElement("p", { class: "message" }, bug.message),
        bug.deviations.map((text) => createElement("p", { class: "deviation warning", "data-key": text }, text)),
        createCaseList(cases),
        bug.replay_command && [
          createElement("p", { class: "muted bug-count" }, describeBugCounts(bug)),
          createElement("pre", { class: "command" }, bug.replay_command),
          this.#createTraceSlot(bug),
          output && createDetails("Output", createElement("pre", { class: "output" }, output)),
        ],
        bug.status === "unverified" && createElement("p", { class: "muted" },
          "The baseline has this bug. This run has not found it, but could have missed it.")));
  }

  #createTraceSlot(bug) {
    const key = JSON.stringify([bug.id, bug.program, bug.location, bug.prefix_argument]);
    this.#examplesBySlotKey.set(key, bug);
    return createElement("div", { class: "trace-slot", "data-key": key, "data-static": "" },
      createElement("p", { class: "muted" }, "Replaying\u2026"));
  }

  async #fillTraceSlot(slot) {
    if (this.#loadingSlots.has(slot)) return;
    this.#loadingSlots.add(slot);
    const bug = this.#examplesBySlotKey.get(slot.dataset.key);
    for (let delayMs = 1000; slot.isConnected; delayMs = Math.min(2 * delayMs, MAX_TRACE_RETRY_DELAY_MS)) {
      try {
        return showTrace(slot, await this.#loadTrace(bug), bug, this.#openTitlesByCardBody.get(slot.parentElement) ?? []);
      } catch (error) {
        slot.firstChild.textContent = `No timeline yet; retrying. ${error.message}`;
        await new Promise((resolve) => setTimeout(resolve, delayMs));
      }
    }
  }
}
