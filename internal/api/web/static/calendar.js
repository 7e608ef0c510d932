// The device calendar, the quotas that limit it, and the shares of the queue.

import { call } from "./api.js";
import {
  button,
  card,
  drawer,
  empty,
  fill,
  h,
  heading,
  legend,
  link,
  muted,
  pill,
  remember,
  searchBox,
  table,
  worker,
} from "./dom.js";
import { clock, count, duration, millis, number, plural, word } from "./format.js";
import { lanes, spanIn } from "./lanes.js";

const PAGE = 100;
const LISTED = 500;
const REFRESH = 3000;
const LEAST_SPAN = 10_000;
// A window is far if it starts this many times as late as all before it end.
const FAR = 20;
const names = ["granted", "borrowed", "waiting", "held", "revoked", "maintenance", "down", "freed", "earmarked"];
const states = new Map(names.map((name) => [name[0], name]));
const tones = new Map(
  Object.entries({
    borrowed: "loan",
    waiting: "warn",
    held: "warn",
    revoked: "bad",
    maintenance: "text",
    down: "bad",
    freed: "loan",
    earmarked: "warn",
  }),
);
/** These are spans that no job holds. */
const unheld = new Set(["maintenance", "down", "freed", "earmarked"]);
const pale = new Set(["down", "freed", "earmarked"]);

/** @param {api.DeviceCalendar} calendar @param {number} now */
function windowsOf({ starts = [], ends = [], jobs = [], states: spelt = "" }, now) {
  return starts.map((start, i) => ({
    from: now + start,
    to: now + ends[i],
    job: jobs[i] === "0" ? "" : jobs[i],
    state: states.get(spelt[i]) ?? "",
  }));
}

/** @param {api.DeviceCalendar} calendar @param {number} now */
function listWindows(calendar, now) {
  const { device = {} } = calendar;
  const windows = windowsOf(calendar, now);
  const rows = windows
    .slice(0, LISTED)
    .map(({ from, to, job, state }) => [
      h("time", { title: clock(from, "full") }, clock(from, "date")),
      duration(to - from),
      job ? link(`jobs/${job}`, `job ${job}`) : !unheld.has(state) && muted("another's"),
      pill(state, state === "borrowed" ? "busy" : (tones.get(state) ?? "")),
    ]);
  return [
    h(
      "p",
      "muted",
      `${plural(device.size, device.domain === "DOMAIN_ANALOG" ? "oscillator" : "qubit")}, ${device.down ? "down" : "up"}`,
    ),
    rows.length ? table(["Start", ">Length", "Holder", "State"], rows) : empty("Nothing is booked."),
    windows.length > LISTED && empty(`These are the first ${LISTED} of ${count(windows.length)}.`),
  ];
}

/** Opens a device's list of windows, and keeps it current. */
function openDevice(/** @type {string} */ name) {
  const { body, signal } = drawer(name);
  worker(
    body,
    signal,
  )(async (signal) => {
    // Names are listed in order, but a hundred others may still contain this one and come before it.
    for (let offset = 0; ; offset += PAGE) {
      const { devices = [], total = 0, now } = await call("ViewService/GetCalendar", { text: name, offset }, signal);
      const found = devices.find(({ device }) => device?.name === name);
      if (!found && offset + PAGE < total) continue;
      fill(body, ...(found ? listWindows(found, millis(now)) : [empty("This device is no longer listed.")]));
      return REFRESH;
    }
  });
}

/** @param {api.DeviceCalendar} calendar @param {number} now @returns {import("./lanes.js").Row} */
function deviceRow(calendar, now) {
  const { device = {} } = calendar;
  const windows = windowsOf(calendar, now);
  const label = button("", () => openDevice(device.name ?? ""), "plain");
  label.value = device.name ?? "";
  label.append(
    h("i", `swatch ${word(device.domain)}`),
    h("bdi", "clip", device.name),
    device.down ? pill("down", "bad") : muted(count(device.reservations)),
  );
  return {
    label,
    paint(brush) {
      if (device.down) brush(now, Infinity, "bad", 0.9, 0.08);
      for (const { from, to, job, state } of windows) {
        brush(
          from,
          to,
          tones.get(state) ?? (job ? word(device.domain) : "muted"),
          0.66,
          job || state === "maintenance" ? 0.85 : 0.4,
          job && `job ${job}`,
        );
      }
    },
    at(near) {
      const middle = (near.from + near.to) / 2;
      const window =
        windows.findLast(({ from, to }) => from <= middle && to >= middle) ??
        windows.find(({ from, to }) => from <= near.to && to >= near.from);
      if (!window) return undefined;
      const { from, to, job, state } = window;
      const holder = job ? `Job ${job}, ` : unheld.has(state) ? "" : "Another's job, ";
      return {
        text: `${holder}${state}\n${duration(to - from)} from ${clock(from, "exact")}`,
        pick: job ? () => (location.hash = `#/jobs/${job}`) : undefined,
      };
    },
  };
}

/** Returns how far ahead the calendar opens. Far bookings should not squeeze the others out of sight. */
function nearSpan(/** @type {api.DeviceCalendar[]} */ devices) {
  const windows = devices.flatMap((device) => windowsOf(device, 0)).sort((a, b) => a.to - b.to);
  const most = windows.slice(0, 1 + Math.floor(0.98 * windows.length));
  const last = most.find(({ to }, i) => most[i + 1]?.from > FAR * Math.max(LEAST_SPAN, to)) ?? most.at(-1);
  return Math.max(LEAST_SPAN, 1.15 * number(last?.to));
}

const ms = (text = "0s") => 1000 * parseFloat(text);
// The longest allowance, of 292 years, stands for no limit.
const UNLIMITED_MS = 9.2e12;
const SHOWN_SHARES = 50;

function shares(/** @type {api.ShareStanding[]} */ standings) {
  const percent = (part = 0) => `${(100 * part).toFixed(1)}%`;
  const projects = standings.filter(({ use }) => !use?.researcher).sort((a, b) => number(b.used) - number(a.used));
  const rows = projects
    .slice(0, SHOWN_SHARES)
    .map(({ use = {}, due, used }) => [
      h("bdi", "clip", use.project),
      String(use.share),
      percent(due),
      percent(used),
      duration(ms(use.recentUse)),
      count(use.waiting),
    ]);
  const title = projects.length > SHOWN_SHARES ? `Shares of the ${SHOWN_SHARES} busiest projects` : "Shares";
  return card(title, null, table(["Project", ">Share", ">Due", ">Used", ">Recent use", ">Waiting"], rows));
}

function quotas(/** @type {api.Usage[]} */ usage) {
  const rows = usage.map(({ quota = {}, used, periodEnd }) => [
    h("bdi", "clip", quota.project),
    h("progress", { max: ms(quota.allowance) || 1, value: ms(used), ariaLabel: "Share used" }),
    duration(ms(used)),
    ms(quota.allowance) > UNLIMITED_MS ? "unlimited" : duration(ms(quota.allowance)),
    clock(periodEnd, "full") || "never",
  ]);
  return card("Quotas", null, table(["Project", "", ">Used", ">Allowance", "Resets"], rows));
}

export async function showCalendar(/** @type {import("./dom.js").Visit} */ { main, query, signal }) {
  let zoomed = spanIn(query);
  let whole = { from: 0, to: 1 };
  let offset = 0;
  const chart = lanes({
    label: "Device calendar",
    rowHeight: 22,
    signal,
    onZoom(span) {
      for (const edge of /** @type {const} */ (["from", "to"])) {
        if (span) query.set(edge, String(Math.round(span[edge])));
        else query.delete(edge);
      }
      remember(query);
      chart.show((zoomed = span) ?? whole);
    },
  });
  const [problem, status, usage] = [h("div", "reading"), h("span", "tools"), h("div", "stack")];
  const start = worker(problem, signal);

  function turn(/** @type {number} */ to) {
    offset = to;
    start(async (signal) => {
      const calendar = await call("ViewService/GetCalendar", { text: query.get("text") ?? "", offset }, signal);
      const { devices = [], total = 0, cut } = calendar;
      const now = millis(calendar.now);
      const length = nearSpan(devices);
      whole = { from: now - length / 25, to: now + length };
      chart.show(
        zoomed ?? whole,
        devices.map((device) => deviceRow(device, now)),
        [{ time: now, tone: "text", label: "now" }],
      );
      const held = devices.flatMap((device) => windowsOf(device, now)).filter(({ state }) => !unheld.has(state));
      const later = held.filter(({ from }) => from > (zoomed ?? whole).to).length;
      const shown =
        total > PAGE
          ? `devices ${count(offset + 1)} to ${count(offset + devices.length)} of ${count(total)}`
          : plural(total, "device");
      fill(
        status,
        muted(`${plural(held.length, "window")}${cut ? ", and more," : ""} on ${shown}`),
        later > 0 && muted(`${count(later)} later, out of view`),
        offset > 0 && button("Previous", () => turn(offset - PAGE)),
        offset + PAGE < total && button("Next", () => turn(offset + PAGE)),
      );
      fill(problem, total === 0 && empty("No device matches."));
      return REFRESH;
    });
  }

  const search = searchBox("Provider, device or job", query.get("text") ?? "", (text) => {
    query.set("text", text);
    remember(query);
    turn(0);
  });
  /** @type {[string, string][]} */
  const keys = [
    ["quantum", "quantum"],
    ["analog", "analog"],
    ["muted pale", "another's"],
    ...Array.from(
      tones,
      ([state, tone]) => /** @type {[string, string]} */ ([pale.has(state) ? `${tone} pale` : tone, state]),
    ),
  ];
  fill(
    main,
    heading("Calendar", search),
    h(
      "div",
      "stack",
      h(
        "section",
        "card",
        h("div", "bar", legend(keys), h("div", "tools", status, chart.controls)),
        problem,
        chart.element,
      ),
      usage,
    ),
  );
  turn(0);
  worker(
    usage,
    signal,
  )(async (signal) => {
    const [limits, queue] = await Promise.all([
      call("RepriseService/ListUsage", {}, signal),
      call("RepriseService/ListShares", {}, signal),
    ]);
    fill(usage, limits.usage && quotas(limits.usage), queue.shares && shares(queue.shares));
    return REFRESH;
  });
}
