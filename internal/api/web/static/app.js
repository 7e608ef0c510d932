// Signs in, and shows the view that the address names.

import { ApiError, call, endSession, passing, proxied, redeem, signedIn, signIn, signOut } from "./api.js";
import { showCalendar } from "./calendar.js";
import { showCluster } from "./cluster.js";
import { showComparison } from "./compare.js";
import { button, drawer, empty, fill, h, link, pill, table, worker } from "./dom.js";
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
  ["compare", [showComparison]],
  ["calendar", [showCalendar]],
  ["faults", [showFaults, showFault]],
  ["cluster", [showCluster]],
]);

/** Holds the page that a signed-out tab was asked for, since the link that signs in may open in another. */
const WANTED = "reprise-wanted";
const ID = /^(0|[1-9]\d{0,18})?$/;

let visit = new AbortController();

function leave() {
  visit.abort();
  visit = new AbortController();
  document.querySelectorAll("dialog").forEach((dialog) => dialog.close());
}

async function route() {
  if (location.hash.startsWith("#key=") || !header.hasChildNodes()) return enter();
  leave();
  const [path, search] = location.hash.replace(/^#\/?/, "").split(/\?(.*)/);
  const [section, id = ""] = (path || "jobs").split("/");
  for (const a of header.querySelectorAll("a"))
    a.ariaCurrent = a.closest("nav") && a.hash === `#/${section}` ? "page" : null;
  const query = new URLSearchParams(search);
  const numbers = [id, ...["before", "process", "fault"].map((name) => query.get(name) ?? "")];
  const show = numbers.every((text) => ID.test(text)) && sections.get(section)?.[id ? 1 : 0];
  main.focus({ preventScroll: true });
  scrollTo(0, 0);
  const page = h("div");
  fill(main, page);
  if (!show) return fill(page, empty("There is no such page. ", link("jobs", "See the jobs.")));
  await worker(page, visit.signal)((signal) => show({ main: page, id, query, signal }));
}

const pageWanted = () => location.hash.replace(/^#\/?/, "");

/** Follows a link that `reprise web` printed, perhaps on another port, to the page that was asked for here. */
function follow(/** @type {string} */ printed) {
  location.assign(`${printed.split("&")[0]}&${new URLSearchParams({ to: pageWanted() })}`);
}

function showSignIn(problem = "") {
  leave();
  signOut();
  fill(header);
  document.title = "Sign in · Reprise";
  const token = h("input", { type: "password", required: true, autocomplete: "off", pattern: "[ -~]+" });
  if (proxied) {
    localStorage.setItem(WANTED, pageWanted());
    Object.assign(token, { type: "text", pattern: String.raw`\s*http://(127\.0\.0\.1|localhost):\d+/#key=\S+\s*` });
  }
  const form = h(
    "form",
    "card sign-in",
    h("h1", "", brand()),
    problem && h("p", { className: "error", role: "alert" }, problem),
    proxied
      ? h(
          "label",
          "",
          "Open the latest link that your ",
          h("code", "", "reprise web"),
          " printed, or paste it here. Each link works once.",
          token,
        )
      : h("label", "", "The token in your client configuration", token),
    h("button", "primary", "Sign in"),
  );
  form.onsubmit = (event) => {
    event.preventDefault();
    if (proxied) return follow(token.value.trim());
    signIn(token.value.trim());
    enter();
  };
  fill(main, form);
  token.focus();
}

const otherTabs = new BroadcastChannel("reprise-sign-out");
otherTabs.onmessage = () => showSignIn();

async function signOutEverywhere() {
  leave();
  await endSession();
  otherTabs.postMessage(null);
  showSignIn();
}

/** Names the user in the header, trying until the cluster answers. @param {HTMLElement} label */
async function identify(label) {
  try {
    const me = await call("RepriseService/WhoAmI", {});
    document.body.classList.toggle("operator", me.operator ?? false);
    fill(label, me.user, me.operator && me.user !== "operator" && pill("operator", ""));
  } catch (error) {
    // Without a majority nobody can be named, but the cluster's status can still be read.
    if (!passing(error)) throw error;
    setTimeout(() => label.isConnected && identify(label).catch(turnAway), 2000);
  }
}

function turnAway(/** @type {unknown} */ error) {
  if (!(error instanceof ApiError)) throw error;
  showSignIn(error.message);
}

async function enter() {
  const user = h("span", "user");
  try {
    if (location.hash.startsWith("#key=")) {
      const given = new URLSearchParams(location.hash.slice(1));
      history.replaceState(null, "", `#/${given.get("to") || localStorage.getItem(WANTED) || "jobs"}`);
      // Opening a used link again does not end the session that it began.
      await redeem(given.get("key")?.replace(/\W/g, "") ?? "").catch((error) => signedIn() || Promise.reject(error));
    }
    if (!signedIn()) return showSignIn();
    localStorage.removeItem(WANTED);
    await identify(user);
  } catch (error) {
    return turnAway(error);
  }
  fill(
    header,
    brand(),
    h(
      "nav",
      "",
      [...sections.keys()].map((name) => link(name, sentence(name))),
    ),
    user,
    button("Keys", showKeys, "quiet"),
    button("Sign out", signOutEverywhere, "quiet"),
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
// Another tab may sign this one in.
addEventListener("storage", () => signedIn() && main.querySelector(".sign-in") && enter());
// The list of jobs restores its own position, once it has loaded.
history.scrollRestoration = "manual";
enter();
