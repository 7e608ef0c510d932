// A job's timeline: its processes and windows in each domain, and the faults that reached it.

import { button, h, link, muted } from "./dom.js";
import { clock, compact, duration, millis, pid, plural, sentence, word } from "./format.js";

/** @typedef {import("./lanes.js").Row} Row */
/** @typedef {import("./lanes.js").Span} Span */
/** @typedef {(filter: {process?: string, span?: Span, kind?: string}) => void} Pick Lists the records behind a mark. */

export const spanOf = (/** @type {api.Timeline} */ timeline) => ({
  from: millis(timeline.from),
  to: millis(timeline.to),
});

/** @param {api.Timeline} timeline @param {api.Track} track @param {Pick} pick @returns {Row} */
function trackRow(timeline, track, pick) {
  const { from, to } = spanOf(timeline);
  const step = (to - from) / (timeline.columns ?? 1);
  const { deliveries = [], telemetry = [], rejections = [], escalations = [], process } = track;
  const tone = word(track.domain) || "muted";
  const name = track.name || (!track.domain ? "spawned earlier" : process === "0" ? "main" : "unnamed");
  const activity = Array.from({ length: timeline.columns ?? 0 }, (_, i) => (deliveries[i] ?? 0) + (telemetry[i] ?? 0));
  const most = Math.max(...activity);
  const label = button("", () => pick({ process }), "plain");
  label.append(
    h("bdi", "clip", name),
    muted(process ? `#${pid(process)}` : track.processes && `× ${compact(track.processes)}`),
  );
  label.title = `${name}: list the records`;
  return {
    label,
    paint(brush) {
      brush(millis(track.start) || from, millis(track.end ?? timeline.readTo), tone, 0.08, 0.45);
      /** @param {number[]} counts @param {string} tone @param {(n: number) => number} height */
      const bars = (counts, tone, height) =>
        counts.forEach((n, i) => n && brush(from + i * step, from + (i + 1) * step, tone, height(n)));
      bars(activity, tone, (n) => 0.2 + (0.55 * n) / most);
      bars(rejections, "warn", () => 0.4);
      bars(escalations, "bad", () => 0.9);
    },
    at(near) {
      const [first, end] = [Math.max(0, Math.floor((near.from - from) / step)), Math.ceil((near.to - from) / step)];
      const sum = (/** @type {number[]} */ counts) => counts.slice(first, end).reduce((a, b) => a + b, 0);
      const lines = [
        sum(deliveries) && plural(sum(deliveries), "delivery", "deliveries"),
        sum(telemetry) && plural(sum(telemetry), "telemetry value"),
        sum(rejections) && plural(sum(rejections), "rejection"),
        sum(escalations) && plural(sum(escalations), "escalation"),
      ].filter(Boolean);
      const span = { from: from + first * step, to: from + end * step };
      return lines.length
        ? { text: [clock(span.from, "exact"), ...lines].join("\n"), pick: () => pick({ process, span }) }
        : undefined;
    },
  };
}

/** @param {string | undefined} state @param {boolean} cut Whether the job goes on after the span. */
function stateText(state, cut) {
  if (state === "unread") return "booked earlier (Whole job shows what became of it)";
  return cut && (state === "granted" || state === "waiting") ? `${state} as of this span's end` : state;
}

/** @param {string} device @param {api.Reservation[]} reservations @param {string} tone @param {api.Fault[]} faults @param {boolean} cut @param {Pick} pick @returns {Row} */
function deviceRow(device, reservations, tone, faults, cut, pick) {
  const failures = faults.filter((fault) => fault.devices?.includes(device)).map((fault) => millis(fault.at));
  const windows = reservations.map((window) => ({ ...window, from: millis(window.start), to: millis(window.end) }));
  const tones = new Map(Object.entries({ revoked: "bad", forfeited: "bad", waiting: "warn", unread: "muted" }));
  return {
    label: [h("bdi", { className: "clip device", title: device }, device), muted(plural(windows.length, "window"))],
    paint(brush) {
      for (const { from, to, state = "" } of windows) {
        // A window that was open when its device failed had been of use until then.
        const lost = Math.min(...failures.filter((time) => tones.get(state) === "bad" && time > from && time < to));
        if (lost < to) brush(from, lost, tone, 0.62, 0.45);
        brush(lost < to ? lost : from, to, tones.get(state) ?? tone, 0.62, 0.45);
      }
    },
    at(near) {
      const window = windows.findLast(({ from, to }) => from <= near.to && to >= near.from);
      const text =
        window &&
        `Reservation ${window.id}, ${stateText(window.state, cut)}${window.borrowed ? ", borrowed" : ""}\n${duration(window.to - window.from)} from ${clock(window.from, "exact")}`;
      return text ? { text, pick: () => pick({ kind: "reservation" }) } : undefined;
    },
  };
}

/** @param {api.Timeline} timeline @param {api.Device[]} devices @param {api.Fault[]} faults @param {Pick} pick @returns {Row[]} */
export function timelineRows(timeline, devices, faults, pick) {
  const domains = new Map(devices.map((device) => [device.name, device.domain]));
  /** @type {Map<string, api.Reservation[]>} */
  const held = new Map();
  for (const window of timeline.windows ?? []) {
    const device = window.device ?? "";
    (held.get(device) ?? held.set(device, []).get(device))?.push(window);
  }
  return ["compute", "quantum", "analog", ""].flatMap((domain) => {
    const rows = [
      ...(timeline.tracks ?? [])
        .filter((track) => word(track.domain) === domain)
        .map((track) => trackRow(timeline, track, pick)),
      ...[...held]
        .filter(([device]) => word(domains.get(device)) === domain)
        .map(([device, windows]) =>
          deviceRow(device, windows, domain || "muted", faults, timeline.readTo !== timeline.last, pick),
        ),
    ];
    return rows.length ? [{ label: sentence(domain || "domain unknown"), section: domain || "muted" }, ...rows] : [];
  });
}

/** Returns when a job began to work, if it did nothing but wait for its first window for most of the span. */
export function endOfQueueing(/** @type {api.Timeline} */ timeline) {
  const { from, to } = spanOf(timeline);
  const opened = Math.min(...(timeline.windows ?? []).map((window) => millis(window.start)));
  if (!(opened < to && opened - from > Math.max(1000, to - opened))) return undefined;
  const step = (to - from) / (timeline.columns ?? 1);
  // The messages that set the job up come early in the wait, and a first result may be stamped just before its window.
  const slack = (opened - from) / 10;
  const firstAfter = (/** @type {number} */ ms, /** @type {number[]} */ counts = []) => {
    const column = counts.findIndex((n, i) => n && i * step >= ms);
    return column < 0 ? opened : from + column * step;
  };
  const began = Math.min(
    opened,
    ...(timeline.tracks ?? []).flatMap(({ deliveries, telemetry, rejections, escalations }) => [
      firstAfter(slack, deliveries),
      ...[telemetry, rejections, escalations].map((counts) => firstAfter(0, counts)),
    ]),
  );
  return began < opened - slack ? undefined : began - (to - began) / 20;
}

/** @returns {import("./lanes.js").Marker[]} */
export function faultMarkers(/** @type {api.Fault[]} */ faults) {
  return faults.map((fault) => ({
    time: millis(fault.at),
    tone: "bad",
    label: link(`faults/${fault.id}`, word(fault.reason)),
  }));
}
