// The list of faults, and one fault's escalation, scope and containment.

import { call, stream } from "./api.js";
import {
  button,
  card,
  choice,
  drawer,
  empty,
  facts,
  fill,
  h,
  heading,
  link,
  muted,
  pill,
  statePill,
  table,
  worker,
} from "./dom.js";
import { eventList, progressBar } from "./events.js";
import { bounds, clock, count, millis, number, plural, sentence, word } from "./format.js";
import { pager } from "./jobs.js";

const PAGE = 25;
const SCOPE_PAGE = 50;
const actionTones = new Map(Object.entries({ terminate: "bad", restart: "warn", notify: "busy" }));
const scopeSize = (/** @type {api.Fault} */ { affected = [], joined = [], heirs = [] }) =>
  new Set([...affected.map(({ job }) => job), ...joined, ...heirs]).size;

export async function showFaults(/** @type {import("./dom.js").Visit} */ { main, query, signal }) {
  const list = h("section", "card");
  fill(main, heading("Faults"), list);
  worker(
    list,
    signal,
  )(async (signal) => {
    const { faults = [] } = await call(
      "RepriseService/ListFaults",
      { before: query.get("before") || "0", limit: PAGE + 1 },
      signal,
    );
    const rows = faults
      .slice(0, PAGE)
      .map((fault) => [
        fault.id,
        link(`faults/${fault.id}`, sentence(word(fault.reason))),
        h("bdi", "clip muted", fault.devices?.join(", ") ?? fault.detail?.slice(0, 200)),
        h("time", { title: clock(fault.at, "full") }, clock(fault.at, "date")),
        count(fault.revoked),
        count(fault.affected?.length),
        count(scopeSize(fault)),
      ]);
    const headings = [">Id", "Cause", "Where", "Time", ">Windows revoked", ">Jobs affected", ">Jobs in scope"];
    fill(
      list,
      rows.length ? table(headings, rows) : empty("No fault has touched a job that you may see."),
      pager("faults", query, faults.length > PAGE ? faults[PAGE - 1].id : undefined),
    );
    return 10_000;
  });
}

/** Shows how far a fault climbed. */
function ladder(/** @type {api.Fault} */ { devices = [], revoked, affected = [] }) {
  const direct = (/** @type {string} */ action) =>
    affected.filter((job) => word(job.action) === action && !job.throughJob).length;
  /** @type {[number, string, string, string][]} */
  const rungs = [
    [devices.length, "Devices down", "where it began", "text"],
    [number(revoked), "Windows revoked", "in the fault's own epoch", "text"],
    [direct("notify"), "Jobs told", "their processes keep their state", "accent"],
    [direct("terminate"), "Jobs ended", "by their own policy", "bad"],
    [affected.filter((job) => job.throughJob).length, "Ended with their group", "under abort owner", "bad"],
  ];
  return h(
    "ol",
    "ladder",
    rungs.map(([n, label, note, tone]) =>
      h("li", n ? tone : "muted", h("b", "", count(n)), h("span", "", label), muted(note)),
    ),
  );
}

/** A table that shows SCOPE_PAGE of its items at a time. @template T @param {string[]} headings @param {T[]} items @param {(item: T) => import("./dom.js").Child[]} row */
function pagedTable(headings, items, row) {
  const [element, body, position] = [h("div"), h("div"), muted()];
  let first = 0;
  const [previous, next] = [button("← Previous", () => turn(-SCOPE_PAGE)), button("Next →", () => turn(SCOPE_PAGE))];
  function turn(/** @type {number} */ by) {
    first += by;
    const shown = items.slice(first, first + SCOPE_PAGE);
    fill(body, table(headings, shown.map(row)));
    fill(position, `${count(first + 1)} to ${count(first + shown.length)} of ${count(items.length)}`);
    [previous.disabled, next.disabled] = [first === 0, first + SCOPE_PAGE >= items.length];
  }
  turn(0);
  fill(element, body, items.length > SCOPE_PAGE && h("div", "pager", position, previous, next));
  return element;
}

function scope(/** @type {api.Fault} */ fault) {
  // A program's own fault is logged in its cell a little before the grid hears of it.
  const around = { from: Math.floor(millis(fault.at)) - 1000, to: Math.ceil(millis(fault.at)) + 1000 };
  const jobLink = (job = "") => link(`jobs/${job}?from=${around.from - 2000}&to=${around.to + 2000}`, `job ${job}`);
  function processes(job = "") {
    const { body, signal } = drawer(`Escalation in job ${job}`);
    const list = eventList(signal);
    body.append(list.element);
    list.show({ job, kinds: ["escalation", "job"], ...bounds(around) });
  }
  const jobs = (/** @type {string[]} */ ids = [], /** @type {string} */ note) => ({
    size: ids.length,
    note,
    list: () => pagedTable(["Job"], ids, (id) => [jobLink(id)]),
  });
  const { affected = [], exposedDevices = [] } = fault;
  const lists = {
    Affected: {
      size: affected.length,
      note: "Jobs that failed or held a window that the fault voided, and their groups.",
      list: () =>
        pagedTable(
          ["Job", "Action", ">Windows revoked", "Through", ">"],
          affected,
          ({ job, action, revoked, throughJob }) => [
            jobLink(job),
            pill(word(action), actionTones.get(word(action)) ?? ""),
            count(revoked),
            throughJob && jobLink(throughJob),
            button("Processes", () => processes(job), "quiet"),
          ],
        ),
    },
    Joined: jobs(fault.joined, "Jobs that asked for a device while the fault kept it down."),
    Heirs: jobs(fault.heirs, "Replacements of terminated jobs, and jobs that borrowed voided time."),
    "Exposed jobs": jobs(fault.exposedJobs, "Jobs that those in the scope were linked with."),
    "Exposed devices": {
      size: exposedDevices.length,
      note: "Devices on which later requests from the scope can reach others.",
      list: () =>
        pagedTable(["Device"], exposedDevices, (text) => [link(`calendar?${new URLSearchParams({ text })}`, text)]),
    },
  };
  const options = new Map(Object.entries(lists).map(([name, list]) => [`${name} (${count(list.size)})`, list]));
  const [body, note] = [h("div"), muted()];
  function show(/** @type {string} */ option) {
    const chosen = options.get(option) ?? lists.Affected;
    fill(note, chosen.note);
    fill(body, chosen.size ? chosen.list() : empty("None that you may see."));
  }
  show("");
  return card("Scope", [note, choice("Part of the scope", [...options.keys()], "", show)], body);
}

/** @param {string} fault @param {HTMLElement} target @param {AbortSignal} signal */
async function whatIf(fault, target, signal) {
  const progress = (/** @type {api.WhatIfResponse} */ { progress }) =>
    fill(target, h("div", "verdict", progressBar("Replaying the grid without this fault", progress)));
  progress({});
  const { counterfactual: { contained, tests = [], throughEpoch } = {} } = await stream(
    "RepriseService/WhatIf",
    { fault },
    signal,
    progress,
  );
  const breached = tests.some((test) => test.breaches);
  const [tone, title] = contained
    ? ["good", "✓ Contained"]
    : breached
      ? ["bad", "✗ Not contained"]
      : ["warn", "Undecided, as a test had no job to compare"];
  const results = tests.map(
    (test) =>
      `test ${test.test} compared ${plural(test.compared, "job")} and found ${plural(test.breaches, "breach", "breaches")}`,
  );
  const changes = tests.flatMap(({ test, changed = [] }) => changed.map((job) => ({ test, ...job })));
  changes.sort((a, b) => Number(Boolean(a.excuse)) - Number(Boolean(b.excuse)));
  const list = pagedTable(
    ["Job", ">Test", ">From epoch", "Why it may differ", "With the fault", "Without it"],
    changes,
    (change) => [
      link(`jobs/${change.job}`, h("bdi", "clip", change.name || `job ${change.job}`)),
      change.test,
      count(change.epoch),
      change.excuse ?? pill("breach", "bad"),
      statePill(change.state),
      statePill(change.stateWithout),
    ],
  );
  fill(
    target,
    h("div", `verdict ${tone}`, h("b", "", title), `Through epoch ${count(throughEpoch)}, ${results.join("; ")}.`),
    changes.length > 0 && h("div", "stack spaced", card("Jobs that change", null, list)),
  );
}

export async function showFault(/** @type {import("./dom.js").Visit} */ { main, id, signal }) {
  const { faults = [] } = await call("RepriseService/ListFaults", { fault: id }, signal);
  const fault = faults.find((fault) => fault.id === id);
  if (!fault) return fill(main, empty(`There is no fault ${id} that you may see.`));
  const verdict = h("div", { role: "status" });
  const start = worker(verdict, signal);
  const summary = facts({
    Time: clock(fault.at, "full"),
    Epoch: count(fault.epoch),
    Devices: fault.devices?.join(", "),
    Detail: fault.detail && h("pre", "", fault.detail),
  });
  fill(
    main,
    heading(
      `Fault ${id}: ${word(fault.reason)}`,
      button("Replay without it", () => start((signal) => whatIf(id, verdict, signal)), "primary"),
    ),
    verdict,
    h("div", "stack", h("section", "card", summary), card("Escalation", null, ladder(fault)), scope(fault)),
  );
}
