// Draws schedules per second over time.

const CHART_WIDTH = 1100;
const CHART_HEIGHT = 130;
const CHART_MARGIN = { left: 64, top: 8, bottom: 20 };

// Returns the lowest number of the form {1, 2, 4, 6, 8} x 10^N that is at least `value`.
function roundUpAxisLimit(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 2, 4, 6, 8, 10].find((factor) => magnitude * factor >= value);
}

// Each sample has unix_time_ms and a cumulative schedule_count. Returns null below two intervals.
function createThroughputChart(samples) {
  const intervals = samples.slice(1)
    .map((sample, index) => ({
      start: (samples[index].unix_time_ms - samples[0].unix_time_ms) / 1000,
      end: (sample.unix_time_ms - samples[0].unix_time_ms) / 1000,
      count: Math.max(0, sample.schedule_count - samples[index].schedule_count),
    }))
    .filter(({ start, end }) => start >= 0 && end > start)
    .map(({ start, end, count }) => ({ end, rate: count / (end - start) }));
  if (intervals.length < 2) return null;

  const duration = Math.max(...intervals.map(({ end }) => end));
  const maxRate = roundUpAxisLimit(Math.max(2, ...intervals.map(({ rate }) => rate)));
  const { left, top, bottom } = CHART_MARGIN;
  const getX = (seconds) => left + (seconds / duration) * (CHART_WIDTH - left);
  const getY = (rate) => top + (1 - rate / maxRate) * (CHART_HEIGHT - top - bottom);
  const line = `M${left} ${getY(intervals[0].rate)}` +
    intervals.map(({ end, rate }) => `L${getX(end)} ${getY(rate)}`).join("");

  const rateAxis = [0, maxRate / 2, maxRate].map((rate) => [
    createSvgElement("path", { class: "grid", d: `M${left} ${getY(rate)}H${CHART_WIDTH}` }),
    createSvgElement("text", { x: left - 8, y: getY(rate) + 4, "text-anchor": "end" }, formatCount(rate)),
  ]);
  const timeAxis = [0.25, 0.5, 0.75, 1].map((fraction) =>
    createSvgElement("text", { x: getX(fraction * duration), y: CHART_HEIGHT - 3, "text-anchor": "end" },
      formatDuration(fraction * duration)));
  return createCard("Schedules per second",
    createSvgElement("svg", { class: "chart accent", viewBox: `0 0 ${CHART_WIDTH} ${CHART_HEIGHT}` },
      rateAxis, timeAxis,
      createSvgElement("path", { class: "area", d: `${line}V${getY(0)}H${left}Z` }),
      createSvgElement("path", { class: "line", d: line })));
}
