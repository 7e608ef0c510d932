// One plot for each name of numeric telemetry: the mean in each column, within its range.
// Columns are of time or, where many values share a moment, of the order in which they were emitted.

import { button, color, darkMode, empty, fill, h, muted } from "./dom.js";
import { clock, count, emitted, measure, number, plural } from "./format.js";
import { ticks } from "./lanes.js";
import { spanOf } from "./timeline.js";
import uPlot from "./third_party/uplot/uPlot.js";

const HEIGHT = 160;
// Beyond this, an axis's range overflows.
const LARGEST = 1e300;

// With fewer columns of time than this, and several values in each, a plot opens in order.
const FEW_COLUMNS = 30;

/** Returns round positions among the first values of a series. @param {number} total @param {number} width */
function ordinals(total, width) {
  const least = Math.max(1, (total * 80) / Math.max(width, 80));
  const step = [1, 2, 5, 10].map((n) => n * 10 ** Math.floor(Math.log10(least))).find((n) => n >= least) ?? least;
  return Array.from({ length: total / step }, (_, i) => ({ time: (i + 1) * step, label: `#${count((i + 1) * step)}` }));
}

/** Pads a range, and widens one too narrow for floating point to put ticks in. @returns {[number, number]} */
export function padded(/** @type {number | null} */ min, /** @type {number | null} */ max) {
  const [low, high] = [min ?? 0, max ?? 0];
  const size = Math.max(Math.abs(low), Math.abs(high));
  const pad = high > low ? Math.max((high - low) * 0.1, size * 1e-5) : size * 0.1;
  return pad > 1 / LARGEST ? [low - pad, high + pad] : [-1, 1];
}

export const bounded = (/** @type {number} */ value) => Math.max(-LARGEST, Math.min(value, LARGEST));

export const axisStyle = {
  stroke: () => color("muted"),
  font: "11px system-ui, sans-serif",
  grid: { stroke: () => color("line"), width: 1 },
  ticks: { show: false },
};

/** @param {string} name @param {(span: import("./lanes.js").Span) => void} onZoom */
function newPlot(name, onZoom) {
  const [reading, area] = [muted(), h("div", { role: "img" })];
  const toggle = button("", () => ((chosen = !inOrder), draw()), "quiet");
  const element = h("figure", "", h("figcaption", "", h("bdi", "clip", name), reading, toggle), area);
  /** @type {api.Timeline} */
  let timeline = {};
  /** @type {api.Series} */
  let series = {};
  /** @type {boolean | undefined} Whether the user wants the values in order. */
  let chosen;
  let inOrder = false;
  let goesOn = false;
  let span = { from: 0, to: 1 };
  let summary = "";
  const edge = { width: 0, points: { show: false } };
  const marks = (/** @type {uPlot} */ plot) =>
    inOrder ? ordinals(number(series.count), plot.width - 100) : ticks(span, plot.width - 60);
  const plot = new uPlot(
    {
      width: 300,
      height: HEIGHT,
      padding: [8, 36, 0, 0],
      legend: { show: false },
      cursor: {
        y: false,
        drag: { setScale: false },
        sync: {
          key: "job",
          filters: { pub: (type) => !inOrder && (type === "mousemove" || type === "mouseleave"), sub: () => !inOrder },
        },
      },
      scales: {
        x: { time: false, range: () => [span.from, span.to] },
        y: { range: (_, min, max) => padded(min, max) },
      },
      axes: [
        {
          ...axisStyle,
          size: 26,
          splits: (plot) => marks(plot).map(({ time }) => time),
          values: (plot) => marks(plot).map(({ label }) => label),
        },
        { ...axisStyle, size: 70, space: 28, values: (_, values) => values.map((value) => measure(value)) },
      ],
      series: [
        {},
        edge,
        edge,
        {
          stroke: () => color("accent"),
          width: 1.75,
          points: { size: 5, fill: () => color("accent"), show: (plot) => plot.data[0].length < 60 },
        },
      ],
      bands: [{ series: [1, 2], fill: () => color("band") }],
      hooks: {
        setCursor: [({ cursor: { idx } }) => (reading.textContent = typeof idx === "number" ? describe(idx) : summary)],
        setSelect: [
          (plot) => {
            const { left, width } = plot.select;
            if (width < 5) return;
            plot.setSelect({ left: 0, top: 0, width: 0, height: 0 }, false);
            if (!inOrder) onZoom({ from: plot.posToVal(left, "x"), to: plot.posToVal(left + width, "x") });
          },
        ],
      },
    },
    [[], [], [], []],
    area,
  );

  const drawn = () => (inOrder ? (series.inOrder ?? {}) : series);

  /** Says what a point stands for. */
  function describe(/** @type {number} */ point) {
    const { columns = [], counts = [], min = [], mean = [], max = [] } = drawn();
    if (point >= columns.length) return summary;
    const value =
      min[point] === max[point]
        ? emitted(min[point])
        : `mean ${measure(mean[point])} (${measure(min[point])} to ${measure(max[point])})`;
    const where = inOrder
      ? `#${count(columns[point] * number(series.stride) + 1)}`
      : `about ${clock(plot.data[0][point], "exact")}`;
    return number(counts[point]) > 1
      ? `${plural(counts[point], "value")} from ${where}: ${value}`
      : `${value} at ${where}`;
  }

  function draw() {
    const used = series.columns?.length ?? 0;
    inOrder = Boolean(series.inOrder) && (chosen ?? (used < FEW_COLUMNS && number(series.count) >= 2 * used));
    toggle.hidden = !series.inOrder;
    toggle.textContent = inOrder ? "Plot by time" : "Plot in order";
    const stride = number(series.stride);
    span = inOrder ? { from: 0.5, to: Math.ceil(number(series.count) / stride) * stride + 0.5 } : spanOf(timeline);
    // JSON carries values that are not finite as their names.
    const last = timeline.readTo === timeline.to && series.last !== undefined && emitted(Number(series.last));
    summary = [
      plural(series.count, "value"),
      series.notFinite && `${count(series.notFinite)} not finite`,
      last && (goesOn ? `${last} is the last in this span` : `ends at ${last}`),
    ]
      .filter(Boolean)
      .join(" · ");
    reading.textContent = summary;
    const { columns = [], max = [], min = [], mean = [] } = drawn();
    area.ariaLabel = `Plot of ${name}, ${plural(columns.length, "point")} ${inOrder ? "in order" : "by time"}: ${summary}`;
    const width = inOrder ? stride : (span.to - span.from) / (timeline.columns ?? 1);
    plot.setData([
      columns.map((i) => span.from + (i + 0.5) * width),
      ...[max, min, mean].map((values) => values.map(bounded)),
    ]);
  }

  const resized = new ResizeObserver(
    () => area.clientWidth && plot.setSize({ width: area.clientWidth, height: HEIGHT }),
  );
  resized.observe(area);
  return {
    element,
    redraw: () => plot.redraw(),
    destroy() {
      resized.disconnect();
      plot.destroy();
    },
    /** @param {api.Timeline} newTimeline @param {api.Series} newSeries @param {boolean} cutShort */
    show(newTimeline, newSeries, cutShort) {
      [timeline, series, goesOn] = [newTimeline, newSeries, cutShort];
      draw();
    },
  };
}

/** Says so if a timeline leaves names out. @param {api.Timeline} timeline @param {string} whose */
export function unplotted({ moreSeries, series = [] }, whose) {
  const advice = "`reprise jobs --metric NAME` prints any other.";
  return moreSeries ? empty(`Only ${whose} first ${series.length} names are plotted. ${advice}`) : undefined;
}

/** @param {AbortSignal} signal @param {(span: import("./lanes.js").Span) => void} onZoom */
export function plots(signal, onZoom) {
  const element = h("div", "plots");
  /** @type {Map<string, ReturnType<typeof newPlot>>} */
  const shown = new Map();
  darkMode.addEventListener("change", () => shown.forEach((plot) => plot.redraw()), { signal });
  signal.addEventListener("abort", () => shown.forEach((plot) => plot.destroy()));
  return {
    element,
    /** @param {api.Timeline} timeline @param {boolean} cutShort Whether the job goes on after the span. */
    show(timeline, cutShort) {
      const figures = (timeline.series ?? []).map((series) => {
        const name = series.name ?? "";
        const plot = shown.get(name) ?? newPlot(name, onZoom);
        shown.set(name, plot);
        plot.show(timeline, series, cutShort);
        return plot.element;
      });
      fill(
        element,
        figures.length ? figures : empty("No numbers were emitted in this span."),
        unplotted(timeline, "its"),
      );
      for (const [name, plot] of shown) {
        if (!figures.includes(plot.element) && shown.delete(name)) plot.destroy();
      }
    },
  };
}
