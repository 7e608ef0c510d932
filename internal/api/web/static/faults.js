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
import { eventList, progressBar, recordsOfFault } from "./events.js";
import { clock, count, duration, millis, number, plural, sentence, word } from "./format.js";
import { briefJob, pager } from "./jobs.js";

const PAGE = 25;
const SCOPE_PAGE = 50;
const actionTones = new Map(Object.entries({ terminate: "bad", restart: "warn", notify: "busy" }));
const scopeSize = (/** @type {api.Fault} */ { affected = [], joined = [], heirs = [] }) =>
  new Set([...affected.map(({ job }) => job), ...joined, ...heirs]).size;

/** The error itself, which follows a traceback's heading and its indented frames. */
const errorLine = (detail = "") => detail.replace(/^Traceback.*\n(?:\s.*\n)*/, "").slice(0, 200);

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
        h("bdi", "clip muted", fault.devices?.join(", ") ?? errorLine(fault.detail)),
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
    return 5000;
  });
}

/** Shows how far a fault climbed. */
function ladder(/** @type {api.Fault} */ { devices = [], revoked, affected = [] }) {
  const direct = (/** @type {string} */ action) =>
    affected.filter((job) => word(job.action) === action && !job.throughJob).length;
  const listed = affected.reduce((sum, job) => sum + number(job.revoked), 0);
  const whose = listed < number(revoked) ? `so far; ${count(listed)} in the jobs listed here` : "so far";
  const [told, ended] = [direct("notify"), direct("terminate")];
  const one = (/** @type {number} */ n, /** @type {string} */ noun) => (n === 1 ? noun : `${noun}s`);
  /** @type {[number, string, string, string][]} */
  const rungs = [
    [devices.length, `${one(devices.length, "Device")} down`, devices.length ? "where it began" : "", "text"],
    [number(revoked), `${one(number(revoked), "Window")} revoked`, whose, "text"],
    [told, `${one(told, "Job")} told`, "processes keep their state", "accent"],
    [ended, `${one(ended, "Job")} ended`, devices.length ? "by the policy for faults" : "where it began", "bad"],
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

/** A table that shows SCOPE_PAGE of its items at a time. @template T @param {string[]} headings @param {T[]} items @param {(item: T) => import("./dom.js").Child[]} row @param {{first: number}} page Is kept up to date. */
function pagedTable(headings, items, row, page = { first: 0 }) {
  const [element, body, position] = [h("div"), h("div"), muted()];
  const [previous, next] = [button("← Previous", () => turn(-SCOPE_PAGE)), button("Next →", () => turn(SCOPE_PAGE))];
  function turn(/** @type {number} */ by) {
    const first = (page.first += by);
    const shown = items.slice(first, first + SCOPE_PAGE);
    fill(body, table(headings, shown.map(row)));
    fill(position, `${count(first + 1)} to ${count(first + shown.length)} of ${count(items.length)}`);
    [previous.disabled, next.disabled] = [first === 0, first + SCOPE_PAGE >= items.length];
  }
  turn(0);
  fill(element, body, items.length > SCOPE_PAGE && h("div", "pager", position, previous, next));
  return element;
}

/** The card of a fault's scope, which keeps its user's place as the scope grows. @param {AbortSignal} signal */
function scopeCard(signal) {
  const [body, note] = [h("div"), muted()];
  const select = choice("Part of the scope", [], "", () => ((page.first = 0), draw()));
  const page = { first: 0 };
  /** @type {Map<string, Promise<api.Job | undefined>>} */
  const asked = new Map();
  /** @type {api.Fault} */
  let fault = {};

  function named(/** @type {string} */ id) {
    const name = h("bdi", "clip");
    const job = asked.get(id) ?? briefJob(id, signal).catch(() => void asked.delete(id));
    asked.set(id, job);
    job.then((job) => fill(name, job?.spec?.name, " ", muted(job?.owner)));
    return name;
  }

  function draw() {
    const lists = Object.entries(scopeLists(fault, named, page));
    lists.forEach(([name, list], i) => {
      const option = select.options[i] ?? select.appendChild(h("option"));
      option.text = `${name} (${count(list.size)})`;
    });
    const [, chosen] = lists[select.selectedIndex];
    fill(note, chosen.note);
    fill(body, chosen.size ? chosen.list() : empty("None that you may see."));
  }

  return {
    element: card("Scope", [note, select], body),
    show(/** @type {api.Fault} */ latest) {
      if (JSON.stringify(latest) === JSON.stringify(fault)) return;
      fault = latest;
      draw();
    },
  };
}

/** @param {api.Fault} fault @param {(job: string) => Node} named @param {{first: number}} page */
function scopeLists(fault, named, page) {
  const jobLink = (job = "") => link(`jobs/${job}?fault=${fault.id}`, `job ${job}`);
  function processes(job = "") {
    const { body, signal } = drawer(`Escalation in job ${job}`);
    const list = eventList(signal);
    body.append(list.element);
    list.show(recordsOfFault(fault, job));
  }
  const jobs = (/** @type {string[]} */ ids = [], /** @type {string} */ note) => ({
    size: ids.length,
    note,
    list: () => pagedTable(["Job", "Name"], ids, (id) => [jobLink(id), named(id)], page),
  });
  const { affected = [], exposedDevices = [] } = fault;
  return {
    Affected: {
      size: affected.length,
      note: "Jobs that failed or held a window that the fault voided, and their groups.",
      list: () =>
        pagedTable(
          ["Job", "Name", "Action", ">Windows revoked", "Through", ">"],
          affected,
          ({ job = "", action, revoked, throughJob }) => [
            jobLink(job),
            named(job),
            pill(word(action), actionTones.get(word(action)) ?? ""),
            count(revoked),
            throughJob && jobLink(throughJob),
            button("Processes", () => processes(job), "quiet"),
          ],
          page,
        ),
    },
    Joined: jobs(fault.joined, "Jobs that asked for a device while the fault kept it down."),
    Heirs: jobs(
      fault.heirs,
      "Jobs that got time or quota that it freed, replaced a job that it ended, or were passed a result from its scope.",
    ),
    "Exposed jobs": jobs(fault.exposedJobs, "Jobs that those in the scope were linked with."),
    "Exposed devices": {
      size: exposedDevices.length,
      note: "Devices on which later requests from the scope can reach others.",
      list: () =>
        pagedTable(
          ["Device"],
          exposedDevices,
          (text) => [link(`calendar?${new URLSearchParams({ text })}`, text)],
          page,
        ),
    },
  };
}

const testMeanings = [
  "Every other input, and every message between jobs, is kept as it was recorded. Only jobs in the scope may change.",
  "Messages between jobs are derived afresh. Jobs that the scope's later requests reach may change too.",
];

/**
 * Lists each job once. Only the second test says how it would have ended, as the first keeps its recorded messages.
 * @param {api.ContainmentTest[]} tests
 */
function changedJobs(tests) {
  /** @type {Map<string | undefined, api.ChangedJob>} */
  const jobs = new Map();
  for (const { test, changed = [] } of tests)
    for (const change of changed) {
      const earlier = jobs.get(change.job) ?? change;
      jobs.set(change.job, {
        ...earlier,
        excuse: earlier.excuse && change.excuse,
        stateWithout: test === 2 ? change.stateWithout : change.state,
      });
    }
  return [...jobs.values()];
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
  const results = table(
    ["Test", "How it replays", ">Jobs that had to stay the same", ">Of those, changed"],
    tests.map(({ test = 1, compared, breaches }) => [
      `Test ${test}`,
      testMeanings[test - 1],
      count(compared),
      count(breaches),
    ]),
  );
  const changes = changedJobs(tests);
  changes.sort((a, b) => Number(Boolean(a.excuse)) - Number(Boolean(b.excuse)));
  const list = pagedTable(
    ["Job", ">From epoch", "Why it may differ", "What happened", "In the replay without it"],
    changes,
    (change) => [
      link(`jobs/${change.job}`, h("bdi", "clip", change.name || `job ${change.job}`)),
      count(change.epoch),
      change.excuse ?? pill("breach", "bad"),
      statePill(change.state),
      statePill(change.stateWithout),
    ],
  );
  fill(
    target,
    h(
      "div",
      `verdict ${tone}`,
      h("b", "", title),
      `The grid was replayed twice without this fault, through epoch ${count(throughEpoch)}, and each job compared with what it really did.`,
    ),
    h(
      "div",
      "stack spaced",
      card("The two tests", null, results),
      changes.length > 0 &&
        card(
          "Jobs that change",
          muted(
            "States are those at the last epoch. Devices are not run again, so a job spared by the replay may be left running, waiting for results.",
          ),
          list,
        ),
    ),
  );
}

/** Says whether a fault still keeps devices down, and for how long. @param {api.Fault} fault @param {api.Device[]} devices */
function outage({ id = "", at, expectedEnd, endedAt, devices: names = [] }, devices) {
  const listed = devices.filter(({ name = "" }) => names.includes(name));
  const down = listed.filter(({ faults = [] }) => faults.includes(id)).length;
  if (down)
    return [
      pill(`${down} of ${plural(names.length, "device")} down`, "bad"),
      expectedEnd && muted(` expected back at ${clock(expectedEnd, "date")}`),
    ];
  if (!endedAt && listed.length < names.length)
    return `${listed.length} of ${names.length} came back, and the rest are no longer listed`;
  const again = listed.filter((device) => device.down).length;
  return [
    pill(again || listed.length < names.length ? "over" : "over: every device is up", "good"),
    endedAt && muted(` after ${duration(millis(endedAt) - millis(at))}`),
    again > 0 && muted(`; a later fault keeps ${plural(again, "device")} down`),
  ];
}

export async function showFault(/** @type {import("./dom.js").Visit} */ { main, id, signal }) {
  const read = async () =>
    (await call("RepriseService/ListFaults", { fault: id }, signal)).faults?.find((fault) => fault.id === id);
  const fault = await read();
  if (!fault) return fill(main, empty(`There is no fault ${id} that you may see.`));
  const verdict = h("div", { role: "status" });
  const start = worker(verdict, signal);
  const [summary, rungs, scope] = [h("section", "card"), h("div"), scopeCard(signal)];
  fill(
    main,
    heading(
      `Fault ${id}: ${word(fault.reason)}`,
      button("Replay without it", () => start((signal) => whatIf(id, verdict, signal)), "primary"),
    ),
    verdict,
    h("div", "stack", summary, card("Escalation", null, rungs), scope.element),
  );
  worker(
    summary,
    signal,
  )(async (signal, again) => {
    const latest = (again && (await read())) || fault;
    fill(rungs, ladder(latest));
    scope.show(latest);
    const now = latest.devices && outage(latest, (await call("RepriseService/ListDevices", {}, signal)).devices ?? []);
    fill(
      summary,
      facts({
        Time: clock(latest.at, "full"),
        Epoch: count(latest.epoch),
        Devices: latest.devices?.join(", "),
        "Outage now": now,
        Detail: latest.detail && h("pre", "", latest.detail),
      }),
    );
    // A program's error never gains a job that asks for a device, but it may gain an heir.
    return latest.devices ? 2000 : 10_000;
  });
}
