// Signs in, and shows the view that the address names.

import { ApiError, call, proxied, redeem, signedIn, signIn, signOut } from "./api.js";
import { showCalendar } from "./calendar.js";
import { showCluster } from "./cluster.js";
import { button, drawer, empty, fill, h, link, pill, report, table } from "./dom.js";
import { showFault, showFaults } from "./faults.js";
import { sentence } from "./format.js";
import { showJob } from "./job.js";
import { showJobs } from "./jobs.js";

const header = /** @type {HTMLElement} */ (document.querySelector("header"));
const main = /** @type {HTMLElement} */ (document.querySelector("main"));
const brand = () => link("jobs", h("img", { src: "icon.svg", alt: "", width: 22, height: 22 }), h("b", "", "Reprise"));

/** Each section's list, and its view of one item. */
const sections = new Map([
  ["jobs", [showJobs, showJob]],
  ["calendar", [showCalendar]],
  ["faults", [showFaults, showFault]],
  ["cluster", [showCluster]],
]);

let visit = new AbortController();

function leave() {
  visit.abort();
  visit = new AbortController();
  document.querySelectorAll("dialog").forEach((dialog) => dialog.close());
}

async function route() {
  if (location.hash.startsWith("#key=") || !header.hasChildNodes()) return enter();
  leave();
  const [path, query] = location.hash.replace(/^#\/?/, "").split(/\?(.*)/);
  const [section, id = ""] = (path || "jobs").split("/");
  for (const a of header.querySelectorAll("a"))
    a.ariaCurrent = a.closest("nav") && a.hash === `#/${section}` ? "page" : null;
  const show = /^\d*$/.test(id) && sections.get(section)?.[id ? 1 : 0];
  fill(main);
  main.focus({ preventScroll: true });
  scrollTo(0, 0);
  if (!show) return fill(main, empty("There is no such page. ", link("jobs", "See the jobs.")));
  try {
    await show({ main, id, query: new URLSearchParams(query), signal: visit.signal });
  } catch (error) {
    report(main, error);
  }
}

function showSignIn(problem = "") {
  leave();
  signOut();
  fill(header);
  document.title = "Sign in · Reprise";
  const token = h("input", { type: "password", required: true, autocomplete: "off", pattern: "[ -~]+" });
  const form = h(
    "form",
    "card sign-in",
    h("h1", "", brand()),
    problem && h("p", { className: "error", role: "alert" }, problem),
    proxied
      ? h("p", "", "Open the latest link that ", h("code", "", "reprise web"), " printed. Each link works once.")
      : [h("label", "", "The token in your client configuration", token), h("button", "primary", "Sign in")],
  );
  form.onsubmit = (event) => {
    event.preventDefault();
    signIn(token.value.trim());
    enter();
  };
  fill(main, form);
  token.focus();
}

async function enter() {
  /** @type {api.WhoAmIResponse} */
  let me = {};
  try {
    const secret = /^#key=(\w+)$/.exec(location.hash)?.[1];
    if (location.hash.startsWith("#key=")) history.replaceState(null, "", "#/jobs");
    // Opening a used link again does not end the session that it began.
    if (secret) await redeem(secret).catch((error) => signedIn() || Promise.reject(error));
    if (!signedIn()) return showSignIn();
    me = await call("RepriseService/WhoAmI", {});
  } catch (error) {
    if (!(error instanceof ApiError)) throw error;
    // Without a majority nobody can be named, but the cluster's status can still be read.
    if (error.code !== "unavailable" || !signedIn()) return showSignIn(error.message);
  }
  document.body.classList.toggle("operator", me.operator ?? false);
  fill(
    header,
    brand(),
    h(
      "nav",
      "",
      [...sections.keys()].map((name) => link(name, sentence(name))),
    ),
    h("span", "user", me.user, me.operator && me.user !== "operator" && pill("operator", "")),
    button("Keys", showKeys, "quiet"),
    button("Sign out", () => showSignIn(), "quiet"),
  );
  await route();
}

function showKeys() {
  const keys = [
    ["g j, g c, g f, g h", "Go to jobs, the calendar, faults, or the cluster's health"],
    ["/", "Filter"],
    ["← →", "Move a chart that has the focus"],
    ["+ - 0", "Zoom it in, out, or back"],
    ["Esc", "Close a panel"],
    ["?", "Show this"],
  ];
  drawer("Keys").body.append(
    table(
      ["Key", "Does"],
      keys.map(([key, text]) => [h("kbd", "", key), text]),
    ),
  );
}

const destinations = new Map(Object.entries({ j: "jobs", c: "calendar", f: "faults", h: "cluster" }));
let previousKey = "";

addEventListener("keydown", (event) => {
  const typing = event.target instanceof HTMLElement && event.target.closest("input, select, dialog");
  if (typing || event.ctrlKey || event.metaKey || event.altKey) return;
  const search = main.querySelector("input");
  if (previousKey === "g" && destinations.has(event.key)) location.hash = `#/${destinations.get(event.key)}`;
  else if (event.key === "?") showKeys();
  else if (event.key === "/" && search) {
    event.preventDefault();
    search.focus();
  }
  previousKey = event.key;
});
addEventListener("signedout", (event) => showSignIn(/** @type {CustomEvent<string>} */ (event).detail));
addEventListener("hashchange", route);
enter();
