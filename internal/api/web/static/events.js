// Lists a job's records, and asks the debugger about them.

import { call, stream } from "./api.js";
import { button, drawer, empty, facts, fill, h, link, muted, pill, table, worker } from "./dom.js";
import { bounds, clock, count, millis, number, pid, plural, word } from "./format.js";

const FOLLOW_PAUSE = 2000;
const tones = new Map(Object.entries({ escalation: "bad", fault: "bad", rejection: "warn", reservation: "busy" }));
const kindPill = (/** @type {api.Event} */ { kind = "" }) => pill(kind.replace("_", " "), tones.get(kind) ?? "");

/** @param {string} label @param {api.Progress} [progress] */
export function progressBar(label, progress) {
  const known = number(progress?.total) > 0 ? { max: number(progress?.total), value: number(progress?.done) } : {};
  return h("label", "progress", label, h("progress", known));
}

/** Asks for a job's records of a fault. @param {api.Fault} fault @param {string} job @returns {api.ListEventsRequest} */
export function recordsOfFault(fault, job) {
  // A program's own fault is logged in its cell a little before the grid hears of it and gives it a number.
  const { from, to } = bounds({ from: Math.floor(millis(fault.at)) - 1000, to: Math.ceil(millis(fault.at)) + 1000 });
  // An outage may reach a job long after it began.
  return fault.devices ? { job, fault: fault.id, from } : { job, kinds: ["escalation", "job"], from, to };
}

/** Shows a page of records at a time. */
export function eventList(/** @type {AbortSignal} */ visit) {
  const element = h("div", "events");
  const start = worker(element, visit);

  /** @param {api.ListEventsRequest} request @param {boolean} follow Whether the last page may still grow. @param {api.Place[]} pages Where the second and later pages start. */
  function show(request, follow = false, pages = []) {
    let listed = -1;
    const focused = element.contains(document.activeElement);
    start(async (signal, again) => {
      const { events = [], next } = await call("ViewService/ListEvents", { ...request, start: pages.at(-1) }, signal);
      if (events.length === listed && !next && !element.querySelector(".error")) return FOLLOW_PAUSE;
      const scrolled = again ? element.querySelector("ol")?.scrollTop : 0;
      listed = events.length;
      const items = events.map((event) => {
        const item = button("", () => explain({ ...event.place }), "event");
        item.append(
          h("time", "", clock(event.time, "exact")),
          h("span", "", kindPill(event)),
          h("bdi", "", event.text),
          h("span", "ask", "Why?"),
        );
        return h("li", "", item);
      });
      const earlier = pages.length > 0 && button("← Earlier", () => show(request, follow, pages.slice(0, -1)));
      const later = next && button("Later →", () => show(request, follow, [...pages, next]));
      const none = empty(next ? "Nothing so far matches, and there is more to search." : "No record matches.");
      fill(element, items.length ? h("ol", "", items) : none, (earlier || later) && h("div", "pager", earlier, later));
      element.querySelector("ol")?.scrollTo(0, scrolled ?? 0);
      if (focused && !again) element.querySelector("button")?.focus();
      return follow && !next ? FOLLOW_PAUSE : undefined;
    });
  }
  return { element, show };
}

/** Says what an answer about a script's job rests on. */
export const basisOf = (/** @type {api.Basis | undefined} */ basis) =>
  basis && facts({ "Computed again": basis.computed, "Only read": basis.read }, "variables basis");

const roots = new Map([
  ["input", "The last step is an input in the journal."],
  ["private", "The cause lies in a job that you may not see."],
  ["expired", "The cause lies in history that has been deleted."],
  ["limit", "The chain goes on. Ask about its last step to follow it further."],
]);

/** Opens the chain of causes of a record or, given only a job, of its end. */
export function explain(/** @type {api.Place} */ { job, epoch, part = 0, index = 0 }) {
  const { body, signal } = drawer("Why did this happen?");
  fill(body, progressBar("Replaying"));
  worker(
    body,
    signal,
  )(async () => {
    const request = epoch ? { job, epoch, part, index } : { job };
    const { explanation = {} } = await stream("RepriseService/Why", request, signal, ({ progress }) =>
      fill(body, progressBar("Replaying", progress)),
    );
    const steps = (explanation.steps ?? []).map((step, i) => {
      const { place } = step;
      const skipped =
        explanation.omitted &&
        i === number(explanation.omittedAt) &&
        h("li", "muted", `${plural(explanation.omitted, "step")} left out`);
      const where = [
        kindPill(step),
        muted(step.epoch && `epoch ${count(step.epoch)} · ${clock(step.time, "exact")}`),
        step.fault && link(`faults/${step.fault}`, `fault ${step.fault}`),
        place?.job && place.job !== job && link(`jobs/${place.job}`, `job ${place.job}`),
        place?.job && button("State", () => inspect(place), "quiet"),
        place?.job && explanation.root === "limit" && button("Why?", () => explain(place), "quiet"),
      ];
      return [skipped, h("li", "", h("div", "tools", where), h("pre", "", step.text))];
    });
    fill(body, h("ol", "chain", steps), empty(roots.get(explanation.root ?? "")), basisOf(explanation.basis));
  });
}

function variables(/** @type {api.Variable[]} */ list = []) {
  return list.length > 0 && facts(Object.fromEntries(list.map(({ name, value }) => [name, value])), "variables");
}

function processState(/** @type {api.ProcessState} */ process, /** @type {boolean} */ open) {
  const frames = (process.stack ?? []).map((frame) => [
    h("p", "", h("b", "", frame.function), " ", muted(`${frame.file}:${frame.line}`)),
    h("pre", "source", frame.source),
    variables(frame.variables),
  ]);
  const mailbox = process.mailbox?.map(({ kind, sender, tag, value }) => [
    kind,
    sender ?? 0,
    tag ?? 0,
    h("code", "", value),
  ]);
  const title = [
    h("bdi", "", process.name || "process"),
    muted(`#${pid(process.process)}`),
    pill(word(process.domain) || "compute", ""),
    pill(process.state, "busy"),
  ];
  return h(
    "details",
    { open },
    h("summary", "", title, process.mailboxSize && muted(`${count(process.mailboxSize)} waiting`)),
    frames,
    mailbox && table(["Waiting", ">Sender", ">Tag", "Value"], mailbox),
  );
}

/** Opens the stacks, variables and mailboxes of a part as it wrote a record. */
function inspect(/** @type {api.Place} */ { job, epoch, part = 0, index = 0 }) {
  const { body, signal } = drawer(`Job ${job} in epoch ${count(epoch)}`);
  const start = worker(body, signal);
  const show = (fromProcess = "0") => {
    fill(body, progressBar("Replaying"));
    start(async (signal) => {
      const request = { job, epoch, part, index, fromProcess };
      const { inspection = {} } = await stream("RepriseService/Inspect", request, signal, ({ progress }) =>
        fill(body, progressBar("Replaying", progress)),
      );
      const { stoppedAt, parts = [], nextProcess } = inspection;
      const processes = parts.flatMap((state) => state.processes ?? []);
      fill(
        body,
        h("pre", "", stoppedAt?.text),
        processes.length
          ? processes.map((process) =>
              processState(process, processes.length <= 4 || /^(running|failed)$/.test(process.state ?? "")),
            )
          : empty("No process was live."),
        nextProcess &&
          h(
            "div",
            "pager",
            button("More processes →", () => show(nextProcess)),
          ),
      );
    });
  };
  show();
}
