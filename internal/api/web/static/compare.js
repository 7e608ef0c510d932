// Several jobs side by side: what differs between them, and each name that they emit on shared axes.

import { call, stream } from "./api.js";
import { card, choice, color, darkMode, empty, fill, h, heading, link, muted, remember, restAfter } from "./dom.js";
import { isLive, searchBox, table, worker } from "./dom.js";
import { count, emitted, measure, millis, number } from "./format.js";
import { jobName, jobPills, MOST_COMPARED, tagsOf } from "./jobs.js";
import { axisStyle, bounded, padded, unplotted } from "./plots.js";
import uPlot from "./third_party/uplot/uPlot.js";
import { spanOf } from "./timeline.js";

const HEIGHT = 280;
const TONES = ["compute", "warn", "good", "bad", "quantum", "analog", "loan", "text"];
const [IN_ORDER, BY_TIME] = ["In order", "By seconds since submission"];

/** @typedef {{job: api.Job, timeline: api.Timeline}} Run */

/** Returns the means of one of a run's series, by their places. @param {Run} run @param {string} name @param {boolean} byTime */
function curve({ job, timeline }, name, byTime) {
  const series = timeline.series?.find((series) => series.name === name) ?? {};
  const { columns = [], counts = [], mean = [] } = (!byTime && series.inOrder) || series;
  const { from, to } = spanOf(timeline);
  let before = 0;
  return new Map(
    columns.map((column, i) => {
      const time = from + ((column + 0.5) * (to - from)) / (timeline.columns ?? 1);
      const ordinal = series.inOrder ? (column + 0.5) * number(series.stride) : before + number(counts[i]) / 2;
      before += number(counts[i]);
      return [byTime ? (time - millis(job.submittedAt)) / 1000 : ordinal + 0.5, bounded(mean[i])];
    }),
  );
}

/** Says at which value a run ends, which its last mean need not be. @param {Run} run @param {string} name */
function ending({ job, timeline }, name) {
  const series = timeline.series?.find((series) => series.name === name);
  if (!series) return timeline.moreSeries ? [`job ${job.id}: not plotted`] : [];
  const notFinite = series.notFinite ? ` (${count(series.notFinite)} not finite)` : "";
  return [`job ${job.id}: ${emitted(Number(series.last))}${notFinite}`];
}

/** @param {Run[]} runs @param {string} name @param {boolean} byTime @param {AbortSignal} signal */
function overlay(runs, name, byTime, signal) {
  const curves = runs.map((run) => curve(run, name, byTime));
  const places = [...new Set(curves.flatMap((curve) => [...curve.keys()]))].sort((a, b) => a - b);
  const valuesAt = (/** @type {number} */ place) =>
    curves
      .map((curve, i) => [runs[i].job.id, [...curve].findLast(([at]) => at <= place)?.[1]])
      .flatMap(([id, value]) => (value === undefined ? [] : [`job ${id}: ${measure(Number(value))}`]))
      .join(" · ");
  const summary = runs.flatMap((run) => ending(run, name)).join(" · ");
  const [reading, area] = [
    muted(summary),
    h("div", { role: "img", ariaLabel: `Plot of ${name}, ending at ${summary}` }),
  ];
  const plot = new uPlot(
    {
      width: 300,
      height: HEIGHT,
      padding: [8, 36, 0, 0],
      legend: { show: false },
      cursor: { y: false },
      scales: { x: { time: false }, y: { range: (_, min, max) => padded(min, max) } },
      axes: [
        { ...axisStyle, size: 26 },
        { ...axisStyle, size: 70, values: (_, marks) => marks.map((mark) => measure(mark)) },
      ],
      series: [
        {},
        ...curves.map((curve, i) => {
          const stroke = () => color(TONES[i]);
          return { stroke, width: 1.75, spanGaps: true, points: { show: curve.size < 60, size: 5, fill: stroke } };
        }),
      ],
      hooks: {
        setCursor: [
          ({ cursor }) =>
            (reading.textContent =
              typeof cursor.idx === "number" ? `mean of ${valuesAt(places[cursor.idx])}` : summary),
        ],
      },
    },
    [places, ...curves.map((curve) => places.map((place) => curve.get(place) ?? null))],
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
    ...[tagsOf(job), job.spec?.argsJson, job.result?.json].map(clipped),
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
    // A researcher may have only a few timelines open.
    for (const id of ids) runs.push(ended.get(id) ?? (await read(id, work)));
    for (const run of runs)
      if (millis(run.timeline.to) >= (millis(run.job.endedAt) || Infinity)) ended.set(run.job.id ?? "", run);
    drawing.abort();
    drawing = new AbortController();
    const names = new Set(runs.flatMap(({ timeline }) => timeline.series?.map(({ name = "" }) => name) ?? []));
    const shown = AbortSignal.any([signal, drawing.signal]);
    const figures = [...names].map((name) => overlay(runs, name, query.get("axis") === BY_TIME, shown));
    const plots = h("div", "plots", figures.length ? figures : empty("These jobs have emitted no numbers."));
    plots.append(...runs.flatMap(({ job, timeline }) => unplotted(timeline, `job ${job.id}'s`) ?? []));
    fill(body, h("section", "card", summary(runs)), card("Curves", null, plots));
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
