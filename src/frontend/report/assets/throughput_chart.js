// Draws schedules per second over time.

const CHART_HEIGHT = 130;
// Schedules are counted a chunk at a time, and a core stores a chunk every few seconds.
const AVERAGING_WINDOW_MS = 16000;
const MAX_FIRST_SAMPLE_DELAY_MS = 5000;

// Returns, for each sample but the first, its time in seconds and the mean rate before it.
function computeMovingAverage(samples, originMs) {
  return samples.slice(1).flatMap((sample, index) => {
    const first = samples.slice(0, index + 1)
      .findLast((earlier) => earlier.unix_time_ms <= sample.unix_time_ms - AVERAGING_WINDOW_MS) ?? samples[0];
    const seconds = (sample.unix_time_ms - first.unix_time_ms) / 1000;
    const end = (sample.unix_time_ms - originMs) / 1000;
    // The coordinator's clock may have jumped backward.
    if (seconds <= 0 || end <= 0) return [];
    return { end, rate: Math.max(0, sample.schedule_count - first.schedule_count) / seconds };
  });
}

// The rate is 0 between two samples if the run was resumed between them, at `startMs`, or if it
// stored nothing for a whole window, as before an earlier resume.
function computeRates(samples, startMs) {
  const originMs = samples[0]?.unix_time_ms;
  const rates = [];
  let firstIndex = 0;
  samples.forEach((sample, index) => {
    const next = samples[index + 1];
    const isStopped = next && ((sample.unix_time_ms < startMs && startMs <= next.unix_time_ms) ||
      (next.schedule_count <= sample.schedule_count && next.unix_time_ms - sample.unix_time_ms > AVERAGING_WINDOW_MS));
    if (next && !isStopped) return;
    const averages = computeMovingAverage(samples.slice(firstIndex, index + 1), originMs);
    if (firstIndex > 0 && averages.length > 0) rates.push({ end: rates.at(-1).end, rate: averages[0].rate });
    rates.push(...averages);
    if (next) rates.push(...[sample, next].map(({ unix_time_ms }) => ({ end: (unix_time_ms - originMs) / 1000, rate: 0 })));
    firstIndex = index + 1;
  });
  return rates;
}

// Each sample has unix_time_ms and a cumulative schedule_count. Returns null below two intervals.
function createThroughputChart(samples, startMs, submitMs) {
  const intervals = computeRates(samples, startMs);
  if (intervals.length < 2) return null;

  const duration = Math.max(...intervals.map(({ end }) => end));
  const maxRate = roundUpAxisLimit(Math.max(2, ...intervals.map(({ rate }) => rate)));
  const { left } = CHART_MARGIN;
  const getX = (seconds) => getChartX(seconds / duration);
  const getY = (rate) => getChartY(rate / maxRate, CHART_HEIGHT);
  const line = `M${left} ${getY(intervals[0].rate)}` +
    intervals.map(({ end, rate }) => `L${getX(end)} ${getY(rate)}`).join("");

  // A coordinator keeps the samples of a running run only in memory.
  const missingMs = samples[0].unix_time_ms - submitMs;
  return createCard("Schedules per second",
    missingMs > MAX_FIRST_SAMPLE_DELAY_MS && createElement("p", { class: "muted missing-history" },
      `The chart lacks the first ${formatDuration(missingMs / 1000)} of the run, as after a restart of the coordinators.`),
    createSvgElement("svg", { class: "chart accent", viewBox: `0 0 ${CHART_WIDTH} ${CHART_HEIGHT}` },
      createChartAxes(maxRate, duration, CHART_HEIGHT),
      createSvgElement("path", { class: "area", d: `${line}V${getY(0)}H${left}Z` }),
      createSvgElement("path", { class: "line", d: line })));
}
