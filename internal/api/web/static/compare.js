// Several jobs side by side: what differs between them, and each name that they emit on shared axes.

import { ApiError, call, stream } from "./api.js";
import { card, choice, color, darkMode, empty, fill, h, heading, link, muted, remember, restAfter } from "./dom.js";
import { isLive, searchBox, table, worker } from "./dom.js";
import { count, emitted, measure, millis, number } from "./format.js";
import { jobName, jobPills, MOST_COMPARED, tagsOf } from "./jobs.js";
import { axisStyle, bounded, padded, unplotted } from "./plots.js";
import { commandLine } from "./script.js";
import uPlot from "./third_party/uplot/uPlot.js";
import { spanOf } from "./timeline.js";

const HEIGHT = 280;
// If one curve is so many times as long as another, the axis is logarithmic.
const UNEVEN = 10;
const TONES = ["compute", "warn", "good", "bad", "quantum", "analog", "loan", "text"];
const [IN_ORDER, BY_TIME] = ["In order", "By seconds since submission"];

/** @typedef {{job: api.Job, timeline: api.Timeline}} Run */

/** Returns the points of one of a run's series, each the mean of some values. @param {Run} run @param {string} name @param {boolean} byTime */
function curve({ job, timeline }, name, byTime) {
  const series = timeline.series?.find((series) => series.name === name) ?? {};
  const { columns = [], counts = [], mean = [] } = (!byTime && series.inOrder) || series;
  const { from, to } = spanOf(timeline);
  let before = 0;
  return columns.map((column, i) => {
    const time = from + ((column + 0.5) * (to - from)) / (timeline.columns ?? 1);
    const ordinal = series.inOrder ? (column + 0.5) * number(series.stride) : before + number(counts[i]) / 2;
    before += number(counts[i]);
    const place = byTime ? (time - millis(job.submittedAt)) / 1000 : ordinal + 0.5;
    return { place, mean: bounded(mean[i]), values: number(counts[i]) };
  });
}

/** Says at which value a run ends, which its last mean need not be. @param {Run} run @param {string} name */
function ending({ job, timeline }, name) {
  const series = timeline.series?.find((series) => series.name === name);
  if (!series) return timeline.moreSeries ? [`job ${job.id}: not plotted`] : [];
  const notFinite = series.notFinite ? ` (${count(series.notFinite)} not finite)` : "";
  return [`job ${job.id} ends at ${emitted(Number(series.last))}${notFinite}`];
}

/** Says what a run's curve shows at a place. @param {Run} run @param {string} name @param {ReturnType<curve>} points @param {number} at */
function valueAt(run, name, points, at) {
  const point = points.findLast(({ place }) => place <= at);
  if (!point) return [];
  if (point === points.at(-1)) return ending(run, name);
  return [`job ${run.job.id}: ${point.values > 1 ? "mean " : ""}${measure(point.mean)}`];
}

/** @param {Run[]} runs @param {string} name @param {boolean} byTime @param {AbortSignal} signal */
function overlay(runs, name, byTime, signal) {
  const curves = runs.map((run) => curve(run, name, byTime));
  const places = [...new Set(curves.flat().map(({ place }) => place))].sort((a, b) => a - b);
  const ends = curves.flatMap((curve) => curve.at(-1)?.place ?? []);
  const logarithmic = places[0] > 0 && Math.max(...ends) > UNEVEN * Math.min(...ends);
  const valuesAt = (/** @type {number} */ place) =>
    runs.flatMap((run, i) => valueAt(run, name, curves[i], place)).join(" · ");
  const summary = runs
    .flatMap((run) => ending(run, name))
    .concat(logarithmic ? "logarithmic axis" : [])
    .join(" · ");
  const [reading, area] = [muted(summary), h("div", { role: "img", ariaLabel: `Plot of ${name}: ${summary}` })];
  const plot = new uPlot(
    {
      width: 300,
      height: HEIGHT,
      padding: [8, 36, 0, 0],
      legend: { show: false },
      cursor: { y: false },
      scales: { x: { time: false, ...(logarithmic && { distr: 3 }) }, y: { range: (_, min, max) => padded(min, max) } },
      axes: [
        { ...axisStyle, size: 26 },
        { ...axisStyle, size: 70, values: (_, marks) => marks.map((mark) => measure(mark)) },
      ],
      series: [
        {},
        ...curves.map((curve, i) => {
          const stroke = () => color(TONES[i]);
          return { stroke, width: 1.75, spanGaps: true, points: { show: curve.length < 60, size: 5, fill: stroke } };
        }),
      ],
      hooks: {
        setCursor: [
          ({ cursor }) =>
            (reading.textContent = typeof cursor.idx === "number" ? valuesAt(places[cursor.idx]) : summary),
        ],
      },
    },
    [
      places,
      ...curves.map((curve) => {
        const means = new Map(curve.map(({ place, mean }) => [place, mean]));
        return places.map((place) => means.get(place) ?? null);
      }),
    ],
    area,
  );
  const resized = new ResizeObserver(() => plot.setSize({ width: area.clientWidth || 300, height: HEIGHT }));
  resized.observe(area);
  darkMode.addEventListener("change", () => plot.redraw(), { signal });
  signal.addEventListener("abort", () => (resized.disconnect(), plot.destroy()));
  return h("figure", "", h("figcaption", "", h("bdi", "clip", name), reading), area);
}

/** @param {string} id @param {AbortSignal} signal @returns {Promise<Run>} */
async function read(id, signal) {
  const { job = {} } = await call("RepriseService/GetJob", { job: id }, signal);
  if (job.state === "JOB_STATE_REFUSED") return { job, timeline: {} };
  const { timeline = {} } = await stream(
    "ViewService/GetTimeline",
    { job: id, from: job.submittedAt },
    signal,
    () => {},
  );
  return { job, timeline };
}

function summary(/** @type {Run[]} */ runs) {
  const clipped = (text = "") => h("bdi", { className: "clip", title: text.slice(0, 2000) }, text.slice(0, 200));
  const rows = runs.map(({ job }, i) => [
    [h("i", `swatch ${TONES[i]}`), ` ${job.id}`],
    link(`jobs/${job.id}`, clipped(jobName(job))),
    jobPills(job),
    ...[tagsOf(job), commandLine(job) || job.spec?.argsJson, job.result?.json].map(clipped),
  ]);
  return table(["Job", "Name", "State", "Tags", "Arguments", "Result"], rows);
}

export async function showComparison(/** @type {import("./dom.js").Visit} */ { main, query, signal }) {
  const body = h("div", "stack");
  const start = worker(body, signal);
  /** @type {Map<string, Run>} */
  const ended = new Map();
  let drawing = new AbortController();
  const change = (/** @type {string} */ key) => (/** @type {string} */ value) => {
    query.set(key, value);
    remember(query);
    start(load);
  };

  async function load(/** @type {AbortSignal} */ work) {
    const [ids, began] = [[...new Set(query.get("jobs")?.match(/[1-9]\d{0,18}/g))], performance.now()];
    if (ids.length === 0 || ids.length > MOST_COMPARED) return fill(body, empty(`Name 1 to ${MOST_COMPARED} jobs.`));
    /** @type {Run[]} */
    const runs = [];
    const unknown = [];
    // A researcher may have only a few timelines open.
    for (const id of ids) {
      try {
        runs.push(ended.get(id) ?? (await read(id, work)));
      } catch (error) {
        if (!(error instanceof ApiError && error.code === "not_found")) throw error;
        unknown.push(h("p", { className: "error", role: "alert" }, error.message));
      }
    }
    for (const run of runs)
      if (millis(run.timeline.to) >= (millis(run.job.endedAt) || Infinity)) ended.set(run.job.id ?? "", run);
    drawing.abort();
    drawing = new AbortController();
    const names = new Set(runs.flatMap(({ timeline }) => timeline.series?.map(({ name = "" }) => name) ?? []));
    const shown = AbortSignal.any([signal, drawing.signal]);
    const figures = [...names].map((name) => overlay(runs, name, query.get("axis") === BY_TIME, shown));
    const plots = h("div", "plots", figures.length ? figures : empty("These jobs have emitted no numbers."));
    plots.append(...runs.flatMap(({ job, timeline }) => unplotted(timeline, `job ${job.id}'s`) ?? []));
    fill(body, unknown, runs.length > 0 && [h("section", "card", summary(runs)), card("Curves", null, plots)]);
    return runs.some(({ job, timeline }) => isLive(job) || (timeline.to && !ended.has(job.id ?? "")))
      ? restAfter(began)
      : undefined;
  }

  fill(
    main,
    heading(
      "Compare",
      searchBox("Job ids, such as 7, 12", query.get("jobs") ?? "", change("jobs")),
      choice("Axis", [IN_ORDER, BY_TIME], query.get("axis") ?? "", change("axis")),
    ),
    body,
  );
  start(load);
}
