// One job: its facts, replay, timeline, telemetry and records. The last three share a span and a process.

import { call, stream } from "./api.js";
import {
  button,
  card,
  choice,
  empty,
  facts,
  fill,
  h,
  holdsSelection,
  isLive,
  legend,
  link,
  muted,
  remember,
  restAfter,
  worker,
} from "./dom.js";
import { basisOf, eventList, explain, progressBar, recordsOfFault } from "./events.js";
import {
  bounds,
  bytes,
  clock,
  compact,
  count,
  duration,
  hex,
  millis,
  number,
  pid,
  plural,
  waiting,
  word,
} from "./format.js";
import { age, faultLinks, jobName, jobPills, lastList, membership, tagsOf } from "./jobs.js";
import { lanes, spanIn } from "./lanes.js";
import { plots } from "./plots.js";
import { commandLine, scriptView } from "./script.js";
import { studyFacts, whyNoRecords } from "./study.js";
import { endOfQueueing, faultMarkers, spanOf, timelineRows } from "./timeline.js";

/** @typedef {import("./lanes.js").Span} Span */
/** @typedef {{marker: import("./lanes.js").Marker, place?: api.Place, seek: () => Promise<api.Event | undefined>}} Meeting Where a fault reached a job. */

const ALL_KINDS = "All kinds";
const KINDS = [
  ALL_KINDS,
  "delivery",
  "telemetry",
  "rejection",
  "sent",
  "reservation",
  "escalation",
  "process",
  "job",
  "settings",
  "borrowed",
];
const SHOWN_CHARACTERS = 2000;
// A job with more records than this opens on its end, which bounds what each refresh reads.
const FEW_RECORDS = 200_000;
// How much is shown on each side of the moment at which a fault reached the job.
const AROUND_MILLIS = 2000;
const MOST_SEARCHES = 30;

/** Keeps both ends of a long text, since a traceback ends in its error. */
function excerpt(text = "") {
  if (text.length <= SHOWN_CHARACTERS) return text && h("pre", "", text);
  const half = SHOWN_CHARACTERS / 2;
  return h("pre", "", text.slice(0, half), muted("\n… `reprise status` shows the rest …\n"), text.slice(-half));
}

/** @param {api.Job} job @param {api.WhoAmIResponse} me @param {string} member */
function describe(job, me, member) {
  const { spec = {}, result = {} } = job;
  const owns = me.operator || me.user === job.owner;
  const mayChange = owns || spec.sharedWith?.includes(me.user ?? "");
  const doubt = "A faulty worker touched this job, so its results may be wrong. Run it again. See fault ";
  return [
    facts({
      Warnings: job.warnings?.join("; "),
      Untrusted: job.mismatch && h("span", "", doubt, link(`faults/${job.mismatch.fault}`, `#${job.mismatch.fault}`)),
      Owner: job.owner,
      Submitted: clock(job.submittedAt, "full"),
      Duration: age(job),
      Epochs: job.startEpoch && `${count(job.startEpoch)} to ${job.endEpoch ? count(job.endEpoch) : "now"}`,
      Parts: number(spec.parts) > 1 && spec.parts,
      ...studyFacts(job, member),
      "On fault": word(spec.onFault) || "retry",
      Group: spec.group,
      Project: spec.project,
      Tags: tagsOf(job),
      History: spec.hold && "on hold",
      Devices: [...new Set(job.devices?.map(({ device }) => device))].join(", "),
      "Shared with": spec.sharedWith?.join(", "),
      "Readable by": spec.readableBy?.join(", "),
      "Submitted by": job.submittedBy?.actingFor && author(job.submittedBy),
      "Cancelled by": job.cancelledBy && author(job.cancelledBy),
      Faults: faultLinks(job.faults, 8),
      Reason: word(job.reason),
      "Waits for": waiting(job.waitingFor),
      "Place in queue": job.queue && count(job.queue.place),
      "Likely start": clock(job.queue?.likelyStart, "full"),
      "To stop it": mayChange && isLive(job) && h("code", "", `reprise cancel ${job.id}`),
      "To tag it": mayChange && h("code", "", `reprise tag ${job.id} NAME=VALUE`),
      "To share it": owns && h("code", "", `reprise share ${job.id} NAME`),
      Script: excerpt(commandLine(job)),
      Arguments: !commandLine(job) && spec.argsJson !== "{}" && excerpt(spec.argsJson),
      Result: result.raw ? bytes(atob(result.raw).length) : result.json !== "null" && excerpt(result.json),
    }),
    job.error && h("div", "error", excerpt(job.error)),
  ];
}

const author = (/** @type {api.Author} */ { user, node, operator, actingFor }) =>
  `${user ?? node}${operator ? " (operator)" : ""}${actingFor ? ` for ${actingFor}` : ""}`;

/** Replays a job, showing progress and then the verdict. @param {string} job @param {HTMLElement} target @param {AbortSignal} signal */
async function replay(job, target, signal) {
  const began = performance.now();
  const progress = (/** @type {api.ReplayJobResponse} */ { epochsVerified, epochsTotal }) =>
    fill(
      target,
      h(
        "div",
        "verdict",
        progressBar(`Replayed ${count(epochsVerified)} epochs`, { done: epochsVerified, total: epochsTotal }),
      ),
    );
  progress({});
  const { done, divergences, epochsVerified, hash, basis } = await stream(
    "RepriseService/ReplayJob",
    { job },
    signal,
    progress,
  );
  const first = divergences?.[0];
  if (done && !first) {
    const detail = `${plural(epochsVerified, "epoch")} matched the digests saved live, in ${duration(performance.now() - began)}.`;
    return fill(
      target,
      h(
        "div",
        "verdict good",
        h("b", "", "✓ Replay is identical"),
        detail,
        h("code", { title: hex(hash) }, hex(hash).slice(0, 16)),
        basisOf(basis),
      ),
    );
  }
  const where = `Part ${number(first?.part)}, epoch ${count(first?.epoch)}, record ${number(first?.index)}.`;
  fill(
    target,
    h(
      "div",
      "verdict bad",
      h("b", "", "✗ Replay diverged"),
      where,
      facts({ Recorded: excerpt(first?.recorded), Replayed: excerpt(first?.replayed) }),
    ),
  );
}

/** Builds the timeline, the plots and the records. @param {import("./dom.js").Visit} visit @param {Meeting} [meeting] */
function pastOf({ id, query, signal }, meeting) {
  const markers = meeting ? [meeting.marker] : [];
  const firstSpan = spanIn(query);
  let span = firstSpan;
  /** @type {string | undefined} */
  let onlyProcess = query.get("process") || undefined;
  /** @type {{process?: string, span?: Span}} */
  let picked = {};
  /** @type {api.Timeline} */
  let latest = {};
  let live = false;
  // The whole of a live job has no fixed end.
  let wholeJob = false;
  /** @type {string | undefined} Where the records start, if the first span was only the end of a large job. */
  let since;
  /** @type {string | undefined} Where the timeline starts, if the job queued before that. */
  let opening;
  /** @type {api.Device[] | undefined} */
  let devices;

  const chart = lanes({ label: "Timeline", rowHeight: 26, signal, onZoom: zoom });
  const telemetry = plots(signal, zoom);
  const records = eventList(signal);
  const [status, problem, chips, isolated] = [h("span", "tools"), h("div", "reading"), h("span", "tools"), h("span")];
  const kind = choice("Kind of record", KINDS, query.get("kind") ?? ALL_KINDS, listRecords);
  const start = worker(problem, signal);

  // Records lag behind the list of faults. An heir never gets one, so the search ends.
  if (meeting && !meeting.place) {
    const seek = worker(h("div"), signal);
    let searches = 0;
    seek(async () => {
      if (searches++ > 0 && (meeting.place = (await meeting.seek())?.place)) return listRecords();
      return searches < MOST_SEARCHES ? 1000 : undefined;
    });
  }

  function listRecords() {
    const { process = onlyProcess, span: moment } = picked;
    const text = [picked.process && `process ${pid(process)}`, moment && clock(moment.from, "exact")]
      .filter(Boolean)
      .join(" at ");
    fill(
      chips,
      text && button(`${text} ✕`, () => pick({}), "chip"),
      picked.process && !onlyProcess && button("Plot only this process", () => isolate(process)),
    );
    const kinds = kind.value === ALL_KINDS ? [] : [kind.value];
    const range = span && { from: String(Math.floor(span.from)), to: String(Math.ceil(span.to)) };
    remember(
      new URLSearchParams({
        ...range,
        ...(markers.length > 0 && { fault: query.get("fault") ?? "" }),
        ...(onlyProcess && { process: onlyProcess }),
        ...(kinds[0] && { kind: kinds[0] }),
      }),
    );
    // A busy job has pages of records before the fault's.
    const pages = meeting?.place && span === firstSpan && !moment && !process && !kinds[0] ? [meeting.place] : [];
    records.show({ job: id, process, kinds, from: since, ...bounds(moment ?? span) }, live && !moment && !span, pages);
  }

  /** @type {import("./timeline.js").Pick} */
  function pick(filter) {
    picked = filter;
    kind.value = filter.kind ?? ALL_KINDS;
    listRecords();
    records.element.scrollIntoView({ block: "nearest", behavior: "smooth" });
  }

  function isolate(/** @type {string | undefined} */ process) {
    [onlyProcess, picked] = [process, {}];
    refresh();
  }

  function zoom(/** @type {Span | undefined} */ asked) {
    if (!latest.first) return;
    // A span that passes an end of the job is moved back inside it.
    const [first, last] = [Math.floor(millis(latest.first)), Math.ceil(millis(latest.last))];
    const length = asked ? Math.max(1, Math.min(asked.to - asked.from, last - first)) : 0;
    const from = Math.max(first, Math.min(asked?.from ?? 0, last - length));
    wholeJob = live && length >= millis(latest.last) - millis(latest.first) && asked !== undefined;
    [span, picked, since] = [asked && !wholeJob ? { from, to: from + length } : undefined, {}, undefined];
    if (wholeJob) opening = undefined;
    if (span) chart.show(span);
    refresh();
  }

  /** @param {api.Timeline} timeline @param {api.Device[]} devices @param {api.Fault[]} faults */
  function draw(timeline, devices, faults) {
    latest = timeline;
    const shown = spanOf(timeline);
    const whole = { from: millis(timeline.first), to: millis(timeline.last) };
    // A live job has always grown a little since its whole span was asked for.
    const partial = shown.from > whole.from || shown.to < whole.to - (live ? (whole.to - whole.from) / 10 : 0);
    if (!span && partial && !since) {
      since = bounds(shown).from;
      listRecords();
    }
    const read = (millis(timeline.readTo) - shown.from) / (shown.to - shown.from);
    chart.show(shown, timelineRows(timeline, devices, faults, pick), [...faultMarkers(faults), ...markers]);
    telemetry.show(timeline, span !== undefined && span.to < whole.to);
    const notes = [
      read < 1 && `${Math.floor(100 * read)}% read`,
      `${compact(timeline.records)} records in ${duration(shown.to - shown.from)}${partial ? ` of ${duration(whole.to - whole.from)}` : ""}`,
      !span && opening && "after its wait for a device",
      live && !span && `as of ${clock(timeline.last, "seconds")}`,
      timeline.moreWindows && "zoom in to see every window",
    ];
    fill(status, muted(notes.filter(Boolean).join(" · ")), partial && button("Whole job", () => zoom(whole)));
  }

  function refresh() {
    fill(isolated, onlyProcess && button(`process ${pid(onlyProcess)} ✕`, () => isolate(undefined), "chip"));
    listRecords();
    start(async (signal, again) => {
      const began = performance.now();
      const { faults = [] } = await call("RepriseService/ListFaults", { job: id, limit: 20 }, signal);
      const known = (devices ??= (await call("RepriseService/ListDevices", {}, signal)).devices ?? []);
      const show = (/** @type {api.GetTimelineResponse} */ { timeline }) => timeline && draw(timeline, known, faults);
      const request = { job: id, process: onlyProcess, from: wholeJob ? latest.first : opening, ...bounds(span) };
      const whole = await stream("ViewService/GetTimeline", request, signal, again ? () => {} : show);
      if (again) show(whole);
      fill(problem);
      const small = number(latest.records) < FEW_RECORDS;
      if (!small) opening = undefined;
      const working =
        small &&
        !span &&
        !wholeJob &&
        !onlyProcess &&
        latest.from === latest.first &&
        !opening &&
        endOfQueueing(latest);
      if (working) {
        opening = new Date(working).toISOString();
        return refresh();
      }
      const growing = live && (!span || span.to > millis(latest.last));
      return growing ? restAfter(began) : undefined;
    });
  }

  /** @type {[string, string][]} */
  const keys = [
    ["accent", "deliveries and telemetry"],
    ["accent pale", "device window"],
    ["warn", "rejection, or waiting"],
    ["bad", "escalation, or revoked"],
  ];
  const hint = muted("Drag to zoom. Click a mark for its records.");
  return {
    element: h(
      "div",
      "stack",
      card("Timeline", [isolated, status, chart.controls], problem, chart.element, h("div", "bar", legend(keys), hint)),
      h("div", "pair", card("Telemetry", null, telemetry.element), card("Records", [chips, kind], records.element)),
    ),
    refresh(/** @type {api.Job} */ job) {
      live = isLive(job);
      refresh();
    },
  };
}

/**
 * Turns a fault in the address into the moment at which it reached the job, and sets the span around that.
 * A job with no record of the fault, such as an heir, gets the fault's own time.
 * @returns {Promise<Meeting | undefined>}
 */
async function findFault(/** @type {import("./dom.js").Visit} */ { id, query, signal }) {
  const asked = query.get("fault");
  if (!asked) return;
  const { faults = [] } = await call("RepriseService/ListFaults", { fault: asked }, signal);
  const fault = faults.find(({ id }) => id === asked);
  if (!fault) return;
  const request = { ...recordsOfFault(fault, id), limit: 1 };
  const seek = async () => {
    /** @type {api.ListEventsResponse} */
    let page = {};
    do page = await call("ViewService/ListEvents", { ...request, start: page.next }, signal);
    while (!page.events?.length && page.next);
    return page.events?.[0];
  };
  const first = await seek();
  const time = millis(first?.time ?? fault.at);
  if (!query.has("from")) {
    query.set("from", String(time - AROUND_MILLIS));
    query.set("to", String(time + AROUND_MILLIS));
  }
  const label = link(`faults/${asked}`, `${first ? "met " : ""}fault ${asked}`);
  return { marker: { time, tone: "warn", label }, place: first?.place, seek };
}

/** Says why a job's records wait, if they do. @param {api.Job} job @param {api.LaneStatus[]} lanes */
function whyRecordsWait(job, lanes) {
  const all = number(job.lanes);
  for (let part = 0; part < Math.min(all, number(job.spec?.parts) || 1); part++) {
    const { lane, leader, verifiedEpoch, shards = [] } = lanes[1 + ((number(job.id) + part) % all)] ?? {};
    if (!leader) return `Its lane, ${lane}, has no leader.`;
    if (!isLive(job) && number(job.endEpoch) <= number(verifiedEpoch)) continue;
    if (shards.some(({ workers = [], catchingUp = [] }) => workers.length - catchingUp.length < 2))
      return `Two workers must agree on each, and lane ${lane} is waiting for a second worker.`;
    if (shards.some((shard) => shard.quarantined))
      return `Two workers of lane ${lane} disagree, and no third has decided.`;
  }
}

export async function showJob(/** @type {import("./dom.js").Visit} */ visit) {
  const { main, id, signal } = visit;
  let { job = {} } = await call("RepriseService/GetJob", { job: id }, signal);
  const me = await call("RepriseService/WhoAmI", {}, signal);
  const member = await membership(job, signal);
  document.title = `${jobName(job)} · Reprise`;
  const [state, summary, verdict] = [h("span"), h("section", "card"), h("div", { role: "status" })];
  const notice = h("div", { role: "status" });
  const startReplay = worker(verdict, signal);
  const why = button("Why did it end?", () => explain({ job: id }));
  const started = !whyNoRecords(job);
  const past = started ? pastOf(visit, await findFault(visit)) : undefined;
  const script = started && commandLine(job) ? scriptView(id, signal) : undefined;
  fill(
    main,
    h(
      "div",
      "bar top",
      h(
        "div",
        "tools title",
        link(lastList(), "Jobs"),
        muted(`/ ${id}`),
        h("h1", "", h("bdi", "clip", jobName(job))),
        state,
      ),
      started &&
        h(
          "div",
          "tools",
          why,
          button("Replay", () => startReplay((signal) => replay(id, verdict, signal)), "primary"),
        ),
    ),
    notice,
    verdict,
    h("div", "stack", summary, script?.element, past?.element ?? empty(whyNoRecords(job))),
  );
  worker(
    notice,
    signal,
  )(async (signal) => {
    // The rest of the page reports a cluster that does not answer.
    const { lanes } = await call("RepriseService/GetCluster", {}, signal).catch(() => ({ lanes: undefined }));
    const reason = started && lanes && whyRecordsWait(job, lanes);
    fill(
      notice,
      reason &&
        h("div", "verdict warn", h("b", "", "Records and replay wait"), reason, link("cluster", "See the cluster")),
    );
    return reason || isLive(job) ? 3000 : undefined;
  });
  worker(
    summary,
    signal,
  )(async (signal, again) => {
    try {
      if (again) ({ job = {} } = await call("RepriseService/GetJob", { job: id }, signal));
    } catch (error) {
      fill(state); // It is no longer known.
      throw error;
    }
    if (holdsSelection(summary)) return 1; // It was made while the answer was on its way.
    if (!started && !whyNoRecords(job)) return void dispatchEvent(new Event("hashchange")); // Its wait is over.
    fill(state, jobPills(job));
    fill(summary, describe(job, me, member));
    why.hidden = isLive(job);
    if (!again || !isLive(job)) {
      past?.refresh(job);
      script?.refresh(isLive(job));
    }
    return isLive(job) ? 1000 : undefined;
  });
}
