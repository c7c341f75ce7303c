// The axes of a chart over a run's time.

const CHART_WIDTH = 1100;
const CHART_MARGIN = { left: 64, top: 8, bottom: 20 };

// Returns the lowest number of the form {1, 2, 4, 6, 8} x 10^N that is at least `value`.
function roundUpAxisLimit(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 2, 4, 6, 8, 10].find((factor) => magnitude * factor >= value);
}

function getChartX(fraction) {
  return CHART_MARGIN.left + fraction * (CHART_WIDTH - CHART_MARGIN.left);
}

function getChartY(fraction, height) {
  return CHART_MARGIN.top + (1 - fraction) * (height - CHART_MARGIN.top - CHART_MARGIN.bottom);
}

function createChartAxes(maxValue, durationSeconds, height) {
  const { left } = CHART_MARGIN;
  const valueAxis = [0, 0.5, 1].map((fraction) => [
    createSvgElement("path", { class: "grid", d: `M${left} ${getChartY(fraction, height)}H${CHART_WIDTH}` }),
    createSvgElement("text", { x: left - 8, y: getChartY(fraction, height) + 4, "text-anchor": "end" },
      formatCount(fraction * maxValue)),
  ]);
  const timeAxis = [0.25, 0.5, 0.75, 1].map((fraction) =>
    createSvgElement("text", { x: getChartX(fraction), y: height - 3, "text-anchor": "end" },
      formatDuration(fraction * durationSeconds)));
  return [valueAxis, timeAxis];
}
