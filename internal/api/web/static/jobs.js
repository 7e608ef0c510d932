// The list of jobs.

import { call } from "./api.js";
import {
  choice,
  empty,
  fill,
  h,
  heading,
  link,
  muted,
  pill,
  remember,
  restAfter,
  searchBox,
  statePill,
  table,
  worker,
} from "./dom.js";
import { clock, duration, millis, number, waiting, word } from "./format.js";

const PAGE = 50;
export const MOST_COMPARED = 8;

/** @type {Map<string, api.SearchJobsRequest["states"]>} */
const states = new Map([
  ["Any state", []],
  ["Live", ["JOB_STATE_RUNNING", "JOB_STATE_FINISHING", "JOB_STATE_CANCELLING", "JOB_STATE_TERMINATING"]],
  ["Succeeded", ["JOB_STATE_SUCCEEDED"]],
  ["Failed", ["JOB_STATE_FAILED", "JOB_STATE_TERMINATED", "JOB_STATE_REFUSED"]],
  ["Cancelled", ["JOB_STATE_CANCELLED"]],
]);

/** Where the list was left. */
let left = { query: "", scroll: 0 };
export const lastList = () => (left.query ? `jobs?${left.query}` : "jobs");

/** Returns a job without its arguments and result, if the user may see it. @param {string} id @param {AbortSignal} signal */
export async function briefJob(id, signal) {
  const { jobs = [] } = await call("ViewService/SearchJobs", { before: String(BigInt(id) + 1n), limit: 1 }, signal);
  return jobs.find((job) => job.id === id);
}

/** @type {Map<string, number>} The numbers of items, which never change. */
const arraySizes = new Map();

/** Returns a member's index, and its attempt if that is not the first. @param {api.Job} job @param {AbortSignal} signal */
export async function membership({ id, parent, index }, signal) {
  if (!parent) return "";
  // An array's members follow it, with one id for each item in each round of attempts.
  const skipped = number(id) - number(parent) - 1 - number(index);
  if (skipped > 0 && !arraySizes.has(parent))
    arraySizes.set(parent, number((await briefJob(parent, signal))?.spec?.array?.size));
  const size = arraySizes.get(parent);
  return `index ${number(index)}${size && skipped > 0 ? `, attempt ${1 + skipped / size}` : ""}`;
}

export const jobName = (/** @type {api.Job} */ job) => job.spec?.name || `Job ${job.id}`;
export const tagsOf = (/** @type {api.Job} */ job) =>
  Object.entries(job.spec?.tags ?? {})
    .map(([name, text]) => (text ? `${name}=${text}` : name))
    .sort()
    .join(", ");
export const age = (/** @type {api.Job} */ job) =>
  duration((millis(job.endedAt) || Date.now()) - millis(job.submittedAt));

const detail = (/** @type {api.Job} */ job) =>
  job.waitingFor ? `waits for ${waiting(job.waitingFor)}` : word(job.reason) || tagsOf(job);

export const jobPills = (/** @type {api.Job} */ job) =>
  h(
    "span",
    "",
    statePill(job.shownState && job.setback === "SETBACK_SUSPENDED" ? "suspended" : (job.shownState ?? job.state)),
    job.unconfirmed && [" ", pill("not confirmed", "")],
    job.mismatch && [" ", pill("untrusted", "bad")],
    job.expired && [" ", pill("expired", "")],
  );

export function faultLinks(/** @type {string[]} */ ids = [], most = 3) {
  return (
    ids.length > 0 &&
    h(
      "span",
      "links",
      ids.slice(-most).map((id) => link(`faults/${id}`, `#${id}`)),
      ids.length > most && muted(`+${ids.length - most}`),
    )
  );
}

/** Links to the first and the next page of a list. @param {string} section @param {URLSearchParams} query @param {string | undefined} next */
export function pager(section, query, next) {
  const page = (/** @type {string} */ before) =>
    `${section}?${new URLSearchParams({ ...Object.fromEntries(query), before })}`;
  return (
    (query.get("before") || next) &&
    h("nav", "pager", query.get("before") && link(page(""), "← Newest"), next && link(page(next), "Older →"))
  );
}

export async function showJobs(/** @type {import("./dom.js").Visit} */ { main, query, signal }) {
  const list = h("section", "card jobs");
  /** @type {api.Job[]} */
  let shown = [];
  let scroll = left.query === String(query) ? left.scroll : 0;
  signal.addEventListener("abort", () => (left = { query: String(query), scroll: scrollY }));
  const start = worker(list, signal);
  const filter = (/** @type {string} */ key) => (/** @type {string} */ value) => {
    query.set(key, value);
    query.delete("before");
    remember(query);
    start(load);
  };

  async function load(/** @type {AbortSignal} */ signal, /** @type {boolean} */ again) {
    // New jobs would push a row away from whoever is about to choose it.
    const held = again && list.querySelector("tbody:hover, a:focus-visible");
    const text = query.get("text") ?? "";
    const request = {
      text,
      states: states.get(query.get("state") ?? ""),
      before: held && shown.length ? String(BigInt(shown[0].id ?? 0) + 1n) : query.get("before") || "0",
      limit: PAGE,
    };
    const began = performance.now();
    const { jobs = [], next } = await call("ViewService/SearchJobs", request, signal);
    const current = async (/** @type {api.Job} */ { id = "" }) =>
      jobs.find((job) => job.id === id) ?? briefJob(id, signal);
    shown = held ? (await Promise.all(shown.map(current))).filter((job) => job !== undefined) : jobs;
    /** @type {string[]} */
    const details = [];
    for (const job of shown) details.push([await membership(job, signal), detail(job)].filter(Boolean).join(" · "));
    const rows = shown.map((job, i) => [
      job.id,
      link(`jobs/${job.id}`, h("bdi", { className: "clip", title: jobName(job) }, jobName(job))),
      h("bdi", "clip", job.owner),
      jobPills(job),
      h("bdi", { className: "clip muted", title: details[i] }, details[i]),
      faultLinks(job.faults),
      h("time", { title: clock(job.submittedAt, "full") }, clock(job.submittedAt, "date")),
      age(job),
    ]);
    const none =
      text || request.states?.length
        ? "No job here matches."
        : ["No jobs yet. Try ", h("code", "", "reprise submit examples/vqe_h2.star")];
    const compared = shown.slice(0, MOST_COMPARED).map((job) => job.id);
    const headings = [">Id", "Name", "Owner", "State", "Detail", "Faults", "Submitted", ">Duration"];
    fill(
      list,
      rows.length > 1 &&
        h(
          "div",
          "bar",
          muted(),
          link(
            `compare?jobs=${compared}`,
            `Compare ${rows.length > compared.length ? "the first" : "these"} ${compared.length}`,
          ),
        ),
      rows.length ? table(headings, rows) : empty(none),
      pager("jobs", query, held && next ? shown.at(-1)?.id : next),
    );
    if (scroll) scrollTo(0, scroll);
    scroll = 0;
    return restAfter(began);
  }

  fill(
    main,
    heading(
      "Jobs",
      searchBox("Name, id, or args.r > 1.5", query.get("text") ?? "", filter("text")),
      choice("State", [...states.keys()], query.get("state") ?? "", filter("state")),
    ),
    list,
  );
  start(load);
}
