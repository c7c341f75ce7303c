// The programs of a run: filtered, sorted, and a page at a time.

// In the default order of the table.
const STATE_COLORS = { nondeterministic: "warning", blocked: "warning", unfinished: "warning", running: "accent", sampled: "muted", complete: "success" };
const STATES = Object.keys(STATE_COLORS);
const PROGRAM_PAGE_SIZE = 100;
// Higher preemption counts share the last column.
const MAX_PREEMPTION_COLUMN_COUNT = 5;
const MAX_WARNING_COUNT = 5;
const MAX_WARNING_LENGTH = 120;
const MAX_NOTE_COUNT = 20;
const MAX_NAMED_PROGRAM_COUNT = 5;

// `row` is build_program_row. Its warnings and notes stay indexes of `texts`.
function decodeProgram(row, texts) {
  const [name, state, limits, reusedFrom, warnings, notes, bound, completedBound, completedSwitches,
    countsByPreemptions, scheduleCount, unexploredCount, estimatedCount, cpuTimeMs] = row;
  return { name, state: texts[state], limits: texts[limits], reusedFrom: texts[reusedFrom], warnings, notes, bound,
    completedBound, completedSwitches, countsByPreemptions, scheduleCount, unexploredCount, estimatedCount, cpuTimeMs,
    bugCount: 0, newBugCount: 0 };
}

function decodePrograms({ programs: rows, texts, bugs }) {
  const programs = rows.map((row) => decodeProgram(row, texts));
  const programsByName = new Map(programs.map((program) => [program.name, program]));
  for (const { program, status } of bugs.flat().filter(isPresentBug)) {
    ++programsByName.get(program).bugCount;
    if (status === "new") ++programsByName.get(program).newBugCount;
  }
  return programs;
}

const PROGRAM_FILTERS = {
  bugs: (program) => program.bugCount > 0,
  ...Object.fromEntries(STATES.map((state) => [state, (program) => program.state === state])),
  reused: (program) => program.reusedFrom !== "",
};

const nameCollator = new Intl.Collator("en", { numeric: true });

// Each puts first what a reader looks for. The prefix "-" of the parameter `sort` reverses it.
const PROGRAM_ORDERS = {
  name: (left, right) => nameCollator.compare(left.name, right.name),
  bugs: (left, right) => right.newBugCount - left.newBugCount || right.bugCount - left.bugCount,
  status: (left, right) => STATES.indexOf(left.state) - STATES.indexOf(right.state),
  switches: (left, right) => getDepth(left) - getDepth(right),
  schedules: (left, right) => right.scheduleCount - left.scheduleCount,
  unexplored: (left, right) => right.unexploredCount - left.unexploredCount,
  cpu: (left, right) => right.cpuTimeMs - left.cpuTimeMs,
};

function getDepth({ state, completedSwitches }) {
  return state === "complete" ? Number.MAX_SAFE_INTEGER : completedSwitches ?? -1;
}

function sortPrograms(programs, sort = "") {
  const name = sort.replace(/^-/, "");
  if (!Object.hasOwn(PROGRAM_ORDERS, name)) {
    return programs.toSorted((left, right) => PROGRAM_ORDERS.bugs(left, right) || PROGRAM_ORDERS.status(left, right));
  }
  const sign = name === sort ? 1 : -1;
  return programs.toSorted((left, right) => sign * PROGRAM_ORDERS[name](left, right));
}

// Applies every parameter but `filter`.
function selectPrograms(report, { program, bug, cause, depth, search }) {
  const findGroup = (groups, key) => groups.find((group) => group.key === key)?.program_indexes ?? [];
  let { programs } = report;
  if (cause || depth) {
    programs = (cause ? findGroup(report.blocking_causes, cause) : findGroup(report.depths, depth))
      .map((index) => report.programs[index]);
  }
  if (program) programs = programs.filter(({ name }) => name === program);
  if (bug) {
    const names = new Set(report.bugs.filter(([{ id }]) => id === bug).flat().map((bugCase) => bugCase.program));
    programs = programs.filter(({ name }) => names.has(name));
  }
  return search ? programs.filter(({ name }) => name.toLowerCase().includes(search.toLowerCase())) : programs;
}

// The schedules with `firstCount` to `lastCount` preemptions. Only the pass of the bound has an
// estimated size, so an earlier pass has an empty bar until it is covered.
function createPassProgress(program, firstCount, lastCount) {
  if (firstCount > program.bound) return null;
  const count = sumValues(program.countsByPreemptions.slice(firstCount, lastCount + 1));
  const isCovered = (program.completedBound ?? -1) >= Math.min(lastCount, program.bound);
  const estimatedTotal = lastCount >= program.bound && program.estimatedCount;
  const remainingCount = Math.max(1, estimatedTotal - program.scheduleCount);
  const value = isCovered ? 1 : estimatedTotal ? Math.min(0.98, count / (count + remainingCount)) : 0;
  return createElement("div", { class: `progress ${isCovered ? "success" : STATE_COLORS[program.state]}` },
    formatCount(count), isCovered && " \u2713", createElement("progress", { value }));
}

// The page of the program has the whole text.
function createWarning(text) {
  return createElement("p", { class: "cause warning", title: text },
    text.length > MAX_WARNING_LENGTH ? `${text.slice(0, MAX_WARNING_LENGTH)}\u2026` : text);
}

function createSortLink(selection, name, label) {
  const mark = selection.sort === name ? " \u25be" : selection.sort === `-${name}` ? " \u25b4" : "";
  return createLink({ ...selection, page: "", sort: selection.sort === name ? `-${name}` : name }, label + mark);
}

function createProgramBugBadges({ bugCount, newBugCount }, hasBaseline) {
  if (!hasBaseline) return createBugBadge(bugCount);
  return [[newBugCount, "new"], [bugCount - newBugCount, "known"]].map(([count, status]) =>
    count > 0 && createBadge(`${formatCount(count)} ${status}`, BUG_STATUS_COLORS[status]));
}

function createProgramTable({ status, sample, texts, baseline }, programs, selection) {
  const maxBound = Math.max(...programs.map((program) => program.bound));
  const columnCount = sample ? 0 : Math.min(maxBound + 1, MAX_PREEMPTION_COLUMN_COUNT);
  const passes = Array.from({ length: columnCount }, (_, count) =>
    [count, count === columnCount - 1 ? maxBound : count]);
  const passHeadings = passes.map(([first, last]) =>
    first === last ? formatQuantity(first, "preemption") : `${first} to ${last} preemptions`);
  const hasSwitchColumn = programs.some((program) => program.completedSwitches !== null) || selection.sort?.endsWith("switches");
  const createHeading = (name, label) => createSortLink(selection, name, label);
  return createTable(
    [createHeading("name", "Program"), createHeading("bugs", "Bugs"), createHeading("status", "Status"), "Limits",
      ...(hasSwitchColumn ? [createHeading("switches", "Completed switches")] : []), ...passHeadings,
      createHeading("schedules", "Schedules"), createHeading("unexplored", "Unexplored"), createHeading("cpu", "CPU time")],
    programs.map((program) => [
      createLink({ program: program.name }, createName(program.name)),
      createProgramBugBadges(program, baseline !== null),
      [createStatusBadge(program.state === "complete" ? "complete" : status === "running" ? status : "incomplete", sample),
        program.reusedFrom && createElement("p", { class: "cause muted", title: `Reused from ${program.reusedFrom}` }, "reused"),
        program.warnings.slice(0, MAX_WARNING_COUNT).map((index) => createWarning(texts[index]))],
      !sample && program.limits.split(/(?<=,) /).map((limit, index) => [index > 0 && " ", createElement("span", { class: "limit" }, limit)]),
      ...(hasSwitchColumn ? [program.completedSwitches !== null && formatCount(program.completedSwitches)] : []),
      ...passes.map(([first, last]) => createPassProgress(program, first, last)),
      formatCount(program.scheduleCount),
      !sample && program.unexploredCount !== null && formatCount(program.unexploredCount),
      formatDuration(program.cpuTimeMs / 1000),
    ]),
    programs.map((program) => program.name));
}

// Lists the most frequent notes once each. The page of one program has all of its notes.
function createProgramNotes(texts, programs) {
  const namesByNote = new Map();
  for (const { name, notes } of programs) {
    for (const note of notes) (namesByNote.get(note) ?? namesByNote.set(note, []).get(note)).push(name);
  }
  const entries = [...namesByNote].sort(([, left], [, right]) => right.length - left.length);
  const shownEntries = programs.length === 1 ? entries : entries.slice(0, MAX_NOTE_COUNT);
  const describeNames = (names) => (names.length > MAX_NAMED_PROGRAM_COUNT ? formatQuantity(names.length, "program") : names.join(", "));
  return createElement("ul", { class: "muted" },
    shownEntries.map(([note, names]) => createElement("li", { "data-key": texts[note] },
      texts[note], names.length < programs.length && ` (${describeNames(names)})`)),
    entries.length > shownEntries.length &&
      createElement("li", {}, `${formatQuantity(entries.length - shownEntries.length, "further note")}; select a program for its own.`));
}

class ProgramList {
  #search = createElement("input", { type: "search", placeholder: "Filter by name", "aria-label": "Filter by name" });
  #filters = createElement("div", { class: "row" });
  #content = createElement("div", { class: "stack" });
  element = createElement("section", { class: "card", id: "programs" },
    createElement("div", { class: "row" }, createElement("h2", {}, "Programs"), this.#search, this.#filters), this.#content);

  // A navigation to the fragment would take the focus from the input.
  constructor() {
    this.#search.addEventListener("input", () => {
      history.replaceState(null, "", formatFragment({ ...parseFragment().selection, page: "", search: this.#search.value }));
      dispatchEvent(new Event("hashchange"));
    });
  }

  showPrograms(report, selection) {
    this.#search.hidden = report.programs.length === 1 || Boolean(selection.program);
    if (this.#search.value !== (selection.search ?? "")) this.#search.value = selection.search ?? "";
    const candidates = selectPrograms(report, selection);
    const choices = Object.entries(PROGRAM_FILTERS).map(([name, isMatch]) =>
      [name, name === "bugs" ? "with bugs" : name, candidates.filter(isMatch).length]);
    updateChildren(this.#filters,
      ...(this.#search.hidden ? [] : createFilterLinks(selection, "filter", [["", "all", candidates.length], ...choices])));
    const programs = sortPrograms(
      Object.hasOwn(PROGRAM_FILTERS, selection.filter) ? candidates.filter(PROGRAM_FILTERS[selection.filter]) : candidates,
      selection.sort);
    const pageCount = Math.ceil(programs.length / PROGRAM_PAGE_SIZE);
    const page = Math.max(1, Math.min(pageCount, Number.parseInt(selection.page) || 1));
    const createPager = () => pageCount > 1 && createElement("p", { class: "row pager" },
      createElement("span", { class: "muted" }, `Page ${formatCount(page)} of ${formatCount(pageCount)}`),
      page > 1 && createLink({ ...selection, page: page - 1 }, "Previous"),
      page < pageCount && createLink({ ...selection, page: page + 1 }, "Next"));
    updateChildren(this.#content, ...(programs.length === 0 ? [createElement("p", { class: "muted" }, "No program matches.")] : [
      createPager(),
      createProgramTable(report, programs.slice((page - 1) * PROGRAM_PAGE_SIZE, page * PROGRAM_PAGE_SIZE), selection),
      createPager(),
      createProgramNotes(report.texts, programs),
    ]));
  }
}
