// One plot for each name of numeric telemetry: the mean in each column of time, within its range.

import { color, darkMode, empty, fill, h, muted } from "./dom.js";
import { clock, count, measure, plural } from "./format.js";
import { ticks } from "./lanes.js";
import { spanOf } from "./timeline.js";
import uPlot from "./third_party/uplot/uPlot.js";

const HEIGHT = 160;
// Beyond this, an axis's range overflows.
const LARGEST = 1e300;

/** Pads a range, and widens one too narrow for floating point to put ticks in. @returns {[number, number]} */
function padded(/** @type {number | null} */ min, /** @type {number | null} */ max) {
  const [low, high] = [min ?? 0, max ?? 0];
  const size = Math.max(Math.abs(low), Math.abs(high));
  const pad = high > low ? Math.max((high - low) * 0.1, size * 1e-5) : size * 0.1;
  return pad > 1 / LARGEST ? [low - pad, high + pad] : [-1, 1];
}

/** @param {string} name @param {(span: import("./lanes.js").Span) => void} onZoom */
function newPlot(name, onZoom) {
  const [reading, area] = [muted(), h("div", { role: "img" })];
  const element = h("figure", "", h("figcaption", "", h("bdi", "clip", name), reading), area);
  let span = { from: 0, to: 1 };
  let summary = "";
  const line = { stroke: () => color("line"), width: 1 };
  const axis = { stroke: () => color("muted"), font: "11px system-ui, sans-serif", grid: line, ticks: { show: false } };
  const edge = { width: 0, points: { show: false } };
  const marks = (/** @type {uPlot} */ plot) => ticks(span, plot.width - 60);
  const plot = new uPlot(
    {
      width: 300,
      height: HEIGHT,
      padding: [8, 36, 0, 0],
      legend: { show: false },
      cursor: {
        y: false,
        drag: { setScale: false },
        sync: { key: "job", filters: { pub: (type) => type.startsWith("mousemove") || type === "mouseleave" } },
      },
      scales: {
        x: { time: false, range: () => [span.from, span.to] },
        y: { range: (_, min, max) => padded(min, max) },
      },
      axes: [
        {
          ...axis,
          size: 26,
          splits: (plot) => marks(plot).map(({ time }) => time),
          values: (plot) => marks(plot).map(({ label }) => label),
        },
        { ...axis, size: 70, space: 28, values: (_, values) => values.map((value) => measure(value, 6)) },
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
        setCursor: [
          ({ cursor: { idx }, data }) => {
            const [time, max, min, mean] = data.map((values) => values[idx ?? -1] ?? NaN);
            const range = max > min ? ` (${measure(min)} to ${measure(max)})` : "";
            reading.textContent = Number.isNaN(time) ? summary : `${measure(mean)}${range} at ${clock(time, "exact")}`;
          },
        ],
        setSelect: [
          (plot) => {
            const { left, width } = plot.select;
            if (width < 5) return;
            plot.setSelect({ left: 0, top: 0, width: 0, height: 0 }, false);
            onZoom({ from: plot.posToVal(left, "x"), to: plot.posToVal(left + width, "x") });
          },
        ],
      },
    },
    [[], [], [], []],
    area,
  );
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
    /** @param {api.Timeline} timeline @param {api.Series} series */
    show(timeline, series) {
      span = spanOf(timeline);
      const { columns = [], max = [], min = [], mean = [] } = series;
      const last = mean.at(-1);
      summary = [
        plural(series.count, "value"),
        series.notFinite && `${count(series.notFinite)} not finite`,
        last !== undefined && `ends at ${measure(last)}`,
      ]
        .filter(Boolean)
        .join(" · ");
      reading.textContent = summary;
      area.ariaLabel = `Plot of ${name}: ${summary}`;
      const times = columns.map((i) => span.from + ((i + 0.5) * (span.to - span.from)) / (timeline.columns ?? 1));
      plot.setData([
        times,
        ...[max, min, mean].map((values) => values.map((value) => Math.max(-LARGEST, Math.min(value, LARGEST)))),
      ]);
    },
  };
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
    show(/** @type {api.Timeline} */ timeline) {
      const figures = (timeline.series ?? []).map((series) => {
        const name = series.name ?? "";
        const plot = shown.get(name) ?? newPlot(name, onZoom);
        shown.set(name, plot);
        plot.show(timeline, series);
        return plot.element;
      });
      const more =
        timeline.moreSeries &&
        empty(`Only the first ${figures.length} names are plotted. Choose a process to see others.`);
      fill(element, figures.length ? figures : empty("No numbers were emitted in this span."), more);
      for (const [name, plot] of shown) {
        if (!figures.includes(plot.element) && shown.delete(name)) plot.destroy();
      }
    },
  };
}
