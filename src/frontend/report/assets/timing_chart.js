// Draws the cores by activity over time, with the tables of `heddle report --timing`.

const TIMING_CHART_HEIGHT = 190;

// `chart.core_counts` has an array per interval, with the mean number of cores in each activity.
function createActivityChart(chart, activities) {
  const intervals = chart.core_counts;
  const duration = chart.start_seconds + intervals.length * chart.interval_seconds;
  const maxCoreCount = roundUpAxisLimit(Math.max(2, ...intervals.map((counts) => Math.round(sumValues(counts)))));
  const getX = (index) => getChartX((chart.start_seconds + index * chart.interval_seconds) / duration);
  const getY = (coreCount) => getChartY(Math.min(1, coreCount / maxCoreCount), TIMING_CHART_HEIGHT);
  // Each area reaches down to the axis, and the earlier activities are drawn over it.
  const areas = activities.map(({ description }, activityIndex) => {
    const outline = intervals.map((counts, index) =>
      `V${getY(sumValues(counts.slice(0, activityIndex + 1)))}H${getX(index + 1)}`).join("");
    return createSvgElement("path", { class: `activity activity-${activityIndex}`, d: `M${getX(0)} ${getY(0)}${outline}V${getY(0)}Z` },
      createSvgElement("title", {}, description));
  });
  return createSvgElement("svg", { class: "activity-chart", viewBox: `0 0 ${CHART_WIDTH} ${TIMING_CHART_HEIGHT}` },
    createChartAxes(maxCoreCount, duration, TIMING_CHART_HEIGHT), areas.reverse());
}

function formatShare(part, total) {
  return `${(total > 0 ? (100 * part) / total : 0).toFixed(1)}%`;
}

function createTimingTables({ phases, costliest_programs, last_cores }, totalSeconds) {
  return createDetails("Phases, costliest programs and last cores", createElement("div", { class: "stack" },
    createTable(["Phase", "Cores", "50%", "90%", "Last"], phases.map((phase) => [phase.name, formatCount(phase.core_count),
      ...[phase.median_seconds, phase.percentile_90_seconds, phase.last_seconds].map(formatDuration)])),
    createTable(["Program", "Core time", "Share", "Schedules"], costliest_programs.map((program) => [createName(program.name),
      formatDuration(program.busy_seconds), formatShare(program.busy_seconds, totalSeconds), formatCount(program.schedule_count)])),
    createTable(["Last cores", "Ended", "Last program", "Off CPU", "Waiting"], last_cores.map((core) => [
      createName(`${core.worker}, slot ${core.slot}`), formatDuration(core.end_seconds), createName(core.last_program),
      formatShare(core.off_cpu_seconds, core.core_seconds), formatShare(core.waiting_seconds, core.core_seconds)]))));
}

// Returns null for a run without timing figures.
function createTimingCard(timing, chart) {
  if (!timing) return null;
  const totalSeconds = sumValues(timing.activities.map((activity) => activity.core_seconds));
  return createCard("Cores by activity",
    createActivityChart(chart, timing.activities),
    createElement("div", { class: "row legend" }, timing.activities.map(({ description, core_seconds }, index) =>
      createElement("span", { class: "muted" }, createElement("span", { class: `activity-${index}` }, "\u25a0 "),
        `${description}: ${formatShare(core_seconds, totalSeconds)}`))),
    createTimingTables(timing, totalSeconds));
}
