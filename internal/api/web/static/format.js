// Turns the API's values into text. JSON leaves out zeros, so each function takes undefined.

/** @typedef {string | number | undefined} Count */

const grouped = new Intl.NumberFormat("en");
const shortened = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
/** @type {Intl.DateTimeFormatOptions} */
const timeOfDay = { hour: "2-digit", minute: "2-digit", second: "2-digit", hourCycle: "h23" };
const clocks = {
  date: new Intl.DateTimeFormat("en", { ...timeOfDay, month: "short", day: "numeric" }),
  full: new Intl.DateTimeFormat("en", {
    ...timeOfDay,
    year: "numeric",
    month: "short",
    day: "numeric",
    timeZoneName: "shortOffset",
  }),
  seconds: new Intl.DateTimeFormat("en", timeOfDay),
  exact: new Intl.DateTimeFormat("en", { ...timeOfDay, fractionalSecondDigits: 3 }),
};

export const number = (/** @type {Count} */ n) => Number(n ?? 0);
export const count = (/** @type {Count} */ n) => grouped.format(number(n));
export const compact = (/** @type {Count} */ n) => shortened.format(number(n));

/** @param {Count} n @param {string} one */
export const plural = (n, one, many = `${one}s`) => `${count(n)} ${number(n) === 1 ? one : many}`;

/** Milliseconds since 1970, with the fraction that Date drops. */
export function millis(/** @type {string | undefined} */ time) {
  return time ? Date.parse(time) + Number(`0.${/\.\d{3}(\d+)/.exec(time)?.[1] ?? 0}`) : NaN;
}

/** The API's form of a span, widened to whole milliseconds. */
export function bounds(/** @type {import("./lanes.js").Span | undefined} */ span) {
  return span
    ? { from: new Date(Math.floor(span.from)).toISOString(), to: new Date(Math.ceil(span.to)).toISOString() }
    : {};
}

/** @param {string | number | undefined} time @param {keyof clocks} style */
export function clock(time, style) {
  return time === undefined ? "" : clocks[style].format(typeof time === "string" ? millis(time) : time);
}

export function duration(/** @type {number} */ ms) {
  const s = Math.round(ms / 1000);
  if (ms < 1000) return `${Math.max(0, Math.round(ms))} ms`;
  if (s < 60) return `${(ms / 1000).toFixed(1)} s`;
  if (s < 3600) return `${Math.floor(s / 60)} min ${s % 60} s`;
  if (s < 172800) return `${Math.floor(s / 3600)} h ${Math.floor(s / 60) % 60} min`;
  return `${Math.floor(s / 86400)} days`;
}

export function bytes(/** @type {Count} */ n) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(1, number(n))) / 10));
  return `${(number(n) / 1024 ** power).toFixed(power ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

/** A measurement in a few characters, whatever its size. */
export function measure(/** @type {number} */ value) {
  const size = Math.abs(value);
  const rounded = Number(value.toPrecision(6));
  return size >= 1e6 || (size > 0 && size < 1e-4) ? rounded.toExponential() : String(rounded);
}

/** A value as it was emitted if that is short, or else marked as rounded. */
export function emitted(/** @type {number} */ value) {
  return Number.isSafeInteger(value) || String(value).length <= 10 ? String(value) : `≈ ${measure(value)}`;
}

/** "REASON_PROVIDER_OUTAGE" is "provider outage". */
export function word(/** @type {string | undefined} */ name) {
  return (name ?? "")
    .replace(/^(JOB_STATE|REASON|DOMAIN|ACTION|ON_FAULT)_/, "")
    .replaceAll("_", " ")
    .toLowerCase();
}

export const sentence = (/** @type {string} */ text) => text.charAt(0).toUpperCase() + text.slice(1);

/** What a job waits for, with any time in it made local. */
export function waiting(/** @type {string | undefined} */ text) {
  return text?.replace(/\d{4}-\d\d-\d\dT\d\d:\d\d:[\d.]+Z/, (time) => (millis(time) ? clock(time, "date") : time));
}

/** A process's number, after its part if that is not 0. */
export function pid(/** @type {Count} */ id) {
  const part = Math.floor(number(id) / 2 ** 32);
  return `${part ? `${part}.` : ""}${number(id) % 2 ** 32}`;
}

export function hex(/** @type {string | undefined} */ base64) {
  return Array.from(atob(base64 ?? ""), (c) => c.charCodeAt(0).toString(16).padStart(2, "0")).join("");
}
