// What a Python script's job has recorded: its output, source, values, files, commands and incarnations.

import { stream } from "./api.js";
import { button, card, empty, facts, fill, h, muted, pill, restAfter, table, worker } from "./dom.js";
import { explain } from "./events.js";
import { bytes, clock, count, number, plural } from "./format.js";

function output(/** @type {api.Script} */ { output = [], outputOmitted }) {
  if (!output.length) return empty("It has printed nothing.");
  return h(
    "pre",
    "",
    outputOmitted && muted(`… \`reprise logs --output\` has ${plural(outputOmitted, "earlier line")} …\n`),
    output.map(({ text = "", stderr }) => h("span", stderr ? "stderr" : "", `${text}\n`)),
  );
}

const hash = (sha256 = "") => h("code", { className: "muted", title: sha256 }, sha256.slice(0, 16));

function source(/** @type {api.Script} */ { main, files = [] }) {
  return files.map(({ name, size, sha256, input, text }) =>
    h(
      "details",
      { open: name === main },
      h("summary", "", h("bdi", "", name), input && pill("input", ""), muted(bytes(number(size))), hash(sha256)),
      text
        ? h(
            "pre",
            "numbered",
            text
              .trimEnd()
              .split(/\r?\n/)
              .map((line) => h("span", "", `${line}\n`)),
          )
        : empty("`reprise files` fetches it."),
    ),
  );
}

function saved(/** @type {api.Script} */ { outputs = [] }) {
  const rows = outputs.map(({ name, size, sha256 }) => [h("bdi", "", name), bytes(number(size)), hash(sha256)]);
  if (!rows.length) return empty("It has not called reprise.save.");
  return [table(["Name", ">Size", "SHA-256"], rows), empty("`reprise files JOB --out FOLDER` fetches them.")];
}

function emitted(/** @type {api.Script} */ { emitted = [] }) {
  const values = Object.fromEntries(emitted.map(({ name, value }) => [name, value]));
  return emitted.length ? facts(values, "variables") : empty("It has not called reprise.emit.");
}

function commands(/** @type {api.Script} */ { batches = [], batchesOmitted }) {
  const rows = batches.map((batch) => [
    clock(batch.time, "seconds"),
    h("code", { title: batch.request ?? "" }, batch.line),
    `${count(batch.outcomes)} of ${count(batch.commands)}`,
    [batch.failed && pill(`${count(batch.failed)} failed`, "bad"), batch.borrowed && pill("borrowed", "")],
    button("Show", () => explain({ ...batch.place }), "quiet"),
  ]);
  return [
    batchesOmitted && empty(`\`reprise commands\` has the ${count(batchesOmitted)} before these.`),
    rows.length ? table(["Submitted", "Line", ">Outcomes", "Note", "Request"], rows) : empty("It has submitted none."),
  ];
}

function incarnations(/** @type {api.Script} */ { incarnations = [] }) {
  const rows = incarnations.map((each) => [
    each.number,
    clock(each.startedAt, "seconds"),
    each.python && h("span", { title: [each.platform, ...(each.packages ?? [])].join(", ") }, each.python),
    each.interruptedAt && h("pre", "", `${clock(each.interruptedAt, "seconds")}: ${each.interruption}`),
  ]);
  return rows.length ? table([">No.", "Started", "Python", "Interrupted"], rows) : empty("It has not started.");
}

/**
 * A card that is drawn again only when its content changes, so that what is open or scrolled stays so.
 * @param {string} title @param {(keyof api.Script)[]} keys @param {(script: api.Script) => import("./dom.js").Child} draw
 */
function panel(title, keys, draw) {
  const body = h("div", { className: "panel", tabIndex: 0, role: "group", ariaLabel: title });
  let drawn = "";
  return {
    element: card(title, null, body),
    show(/** @type {api.Script} */ script) {
      const content = JSON.stringify(keys.map((key) => script[key]));
      if (content === drawn) return;
      const follows = draw === output && body.scrollHeight - body.scrollTop - body.clientHeight < 4;
      const top = body.scrollTop;
      fill(body, draw(script));
      body.scrollTo(0, follows ? body.scrollHeight : top);
      drawn = content;
    },
  };
}

/** Writes a word so that a shell reads it back. */
const quoted = (/** @type {string} */ word) =>
  /^[\p{L}\p{N}_@%+=:,./-]+$/u.test(word) ? word : `'${word.replaceAll("'", "'\\''")}'`;

/** Returns the script's name and arguments, if the job is a script's. */
export function commandLine(/** @type {api.Job} */ { spec }) {
  if (!spec?.argsJson?.startsWith('{"script":')) return "";
  // The results of earlier jobs may have numbers that JSON lacks.
  const json = spec.argsJson.replace(/"(?:[^"\\]|\\.)*"|-?Infinity|NaN/g, (token) =>
    token[0] === '"' ? token : "null",
  );
  const { script, argv = [] } = JSON.parse(json);
  const { format, main, args = [] } = script ?? {};
  const isScript = format && Number.isInteger(format) && main && typeof main === "string";
  return isScript ? [main, args, argv].flat().map(String).map(quoted).join(" ") : "";
}

/** @param {string} job @param {AbortSignal} visit */
export function scriptView(job, visit) {
  const panels = [
    panel("Output", ["output", "outputOmitted"], output),
    panel("Source", ["files"], source),
    panel("Commands", ["batches"], commands),
    panel("Incarnations", ["incarnations"], incarnations),
    panel("Last emitted values", ["emitted"], emitted),
    panel("Saved files", ["outputs"], saved),
  ];
  const problem = h("div");
  const element = h(
    "div",
    "pair script",
    panels.map((each) => each.element),
    problem,
  );
  const start = worker(problem, visit);
  return {
    element,
    refresh(/** @type {boolean} */ live) {
      start(async (signal) => {
        const began = performance.now();
        const { script = {} } = await stream("RepriseService/GetScript", { job }, signal, () => {});
        fill(problem);
        for (const each of panels) each.show(script);
        return live ? restAfter(began) : undefined;
      });
    },
  };
}
