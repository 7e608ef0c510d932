// Builds elements. Every string becomes a text node, and nothing here parses markup.

import { ApiError, passing } from "./api.js";
import { word } from "./format.js";

/** @typedef {Node | string | number | false | undefined | null} Leaf */
/** @typedef {Leaf | Leaf[] | (Leaf | Leaf[])[]} Child */
/** @typedef {{main: HTMLElement, id: string, query: URLSearchParams, signal: AbortSignal}} Visit */

function nodes(/** @type {Child[]} */ children) {
  const present = children.flat(2).filter((child) => child || child === 0);
  return present.map((child) => (child instanceof Node ? child : String(child)));
}

/**
 * @template {keyof HTMLElementTagNameMap} T
 * @param {T} tag
 * @param {string | Partial<HTMLElementTagNameMap[T]>} properties The element's, or just its classes.
 * @param {Child[]} children
 */
export function h(tag, properties = "", ...children) {
  const element = document.createElement(tag);
  Object.assign(element, typeof properties === "string" ? { className: properties } : properties);
  element.append(...nodes(children));
  return element;
}

/** What a link or a button has in common with the one that replaces it. */
const identity = (/** @type {Element} */ control) =>
  control.getAttribute("href") ?? control.getAttribute("value") ?? control.textContent;

/** Returns a function that gives the focus back to what has it now within an element, or to its successor. */
function noteFocus(/** @type {Element} */ within) {
  const focused = document.activeElement;
  if (!focused?.matches("a, button") || !within.contains(focused)) return () => {};
  const controls = () => /** @type {HTMLElement[]} */ ([...within.querySelectorAll(focused.localName)]);
  const alike = () => controls().filter((control) => identity(control) === identity(focused));
  const place = alike().findIndex((control) => control === focused);
  return () => alike()[place]?.focus({ preventScroll: true });
}

/** Replaces an element's content, keeping the focus and how far its table is scrolled. */
export function fill(/** @type {Element} */ target, /** @type {Child[]} */ ...children) {
  const [refocus, left] = [noteFocus(target), target.querySelector(".scroll")?.scrollLeft];
  target.replaceChildren(...nodes(children));
  if (left) target.querySelector(".scroll")?.scrollTo(left, 0);
  refocus();
}

/** @param {string} route @param {Child[]} children */
export const link = (route, ...children) => h("a", { href: `#/${route}` }, ...children);
/** @param {string} label @param {() => void} onclick */
export const button = (label, onclick, className = "") => h("button", { type: "button", onclick, className }, label);
/** @param {Child} text @param {string} tone */
export const pill = (text, tone) => h("span", `pill ${tone}`, text);
export const empty = (/** @type {Child[]} */ ...children) => h("p", "empty", ...children);
export const muted = (/** @type {Child[]} */ ...children) => h("span", "muted", ...children);
export const color = (/** @type {string} */ name) => getComputedStyle(document.body).getPropertyValue(`--${name}`);
export const darkMode = matchMedia("(prefers-color-scheme: dark)");

export const isLive = (/** @type {api.Job} */ job) => word(job.state).endsWith("ing");

export function statePill(/** @type {string | undefined} */ state) {
  const name = word(state);
  const tones = { running: "busy", succeeded: "good", failed: "bad", terminated: "bad", refused: "bad", cancelled: "" };
  return name && pill(name, new Map(Object.entries(tones)).get(name) ?? "warn");
}

/** @param {Child} title @param {Child} tools @param {Child[]} children */
export function card(title, tools, ...children) {
  return h("section", "card", h("div", "bar", h("h2", "", title), h("div", "tools", tools)), ...children);
}

/** Names the page, and returns its heading. @param {string} title @param {Child[]} tools */
export function heading(title, ...tools) {
  document.title = `${title} · Reprise`;
  return h("div", "bar top", h("h1", "", title), h("div", "tools", ...tools));
}

/** @param {string[]} headings A leading ">" aligns the column right. @param {Child[][]} rows */
export function table(headings, rows) {
  const align = (/** @type {number} */ i) => (headings[i].startsWith(">") ? "number" : "");
  const head = h(
    "tr",
    "",
    headings.map((text, i) => h("th", { scope: "col", className: align(i) }, text.replace(">", ""))),
  );
  const body = rows.map((cells) =>
    h(
      "tr",
      "",
      cells.map((cell, i) => h("td", align(i), cell)),
    ),
  );
  return h("div", "scroll", h("table", "", h("thead", "", head), h("tbody", "", body)));
}

/** Lists labelled values, leaving out the empty ones. @param {Record<string, Child>} values */
export function facts(values, className = "facts") {
  const shown = Object.entries(values).filter(([, value]) => nodes([value]).length > 0);
  return h(
    "dl",
    className,
    shown.map(([label, value]) => h("div", "", h("dt", "", label), h("dd", "", value))),
  );
}

/** @param {[string, string][]} keys Each colour's name and meaning. */
export function legend(keys) {
  return h(
    "div",
    "legend",
    keys.map(([tone, text]) => h("span", "", h("i", `swatch ${tone}`), text)),
  );
}

/** @param {string} label @param {string} value @param {(text: string) => void} onSearch */
export function searchBox(label, value, onSearch) {
  let timer = 0;
  const input = h("input", { type: "search", placeholder: label, ariaLabel: label, value });
  input.oninput = () => {
    clearTimeout(timer);
    timer = setTimeout(() => input.isConnected && onSearch(input.value), 150);
  };
  return input;
}

/** @param {string} label @param {string[]} options @param {string} value @param {(option: string) => void} onChoice */
export function choice(label, options, value, onChoice) {
  const select = h(
    "select",
    { ariaLabel: label },
    options.map((option) => h("option", { selected: option === value }, option)),
  );
  select.onchange = () => onChoice(select.value);
  return select;
}

/** Keeps a view's state in its address, without adding to the history. */
export function remember(/** @type {URLSearchParams} */ query) {
  history.replaceState(null, "", `${location.hash.split("?")[0] || "#/"}?${query}`);
}

/** Shows a failure in an element, unless the work was abandoned. */
export function report(/** @type {Element} */ target, /** @type {unknown} */ error) {
  if (error instanceof DOMException && error.name === "AbortError") return;
  if (!(error instanceof ApiError)) reportError(error);
  else if (error.code === "unauthenticated") dispatchEvent(new CustomEvent("signedout", { detail: error.message }));
  fill(target, h("p", { className: "error", role: "alert" }, error instanceof Error ? error.message : String(error)));
}

const RETRY_PAUSE = 2000;

/** How long to wait before repeating work that began then. Slow work is repeated less often. */
export const restAfter = (/** @type {number} */ began) => Math.min(10_000, 2000 + 20 * (performance.now() - began));

export function holdsSelection(/** @type {Element} */ element) {
  const selection = getSelection();
  return selection?.isCollapsed === false && selection.containsNode(element, true) && element.hasChildNodes();
}

/**
 * Returns a function that starts work on an element, and abandons the work that it started before.
 * Work that returns a number is repeated after that many milliseconds, and so is work that an outage failed.
 * @param {HTMLElement} target Is busy meanwhile, and shows failures.
 * @param {AbortSignal} visit
 */
export function worker(target, visit) {
  let current = new AbortController();
  /** @param {(signal: AbortSignal, again: boolean) => Promise<number | void>} work Is told whether it has succeeded before. */
  return async function start(work) {
    current.abort();
    current = new AbortController();
    const signal = AbortSignal.any([visit, current.signal]);
    const rest = (/** @type {number} */ ms) => new Promise((resolve) => setTimeout(resolve, ms));
    target.ariaBusy = "true";
    for (let again = false; !signal.aborted; ) {
      let pause;
      try {
        pause = await work(signal, again);
        again = true;
      } catch (error) {
        if (!signal.aborted) report(target, error);
        pause = (passing(error) || (again && error instanceof ApiError)) && RETRY_PAUSE;
      }
      if (!signal.aborted) target.ariaBusy = "false";
      if (!pause) return;
      await rest(pause);
      // A hidden tab asks for nothing. Text that is being copied stays, and is marked as paused.
      while (!signal.aborted && (document.hidden || holdsSelection(target))) {
        target.classList.toggle("paused", !document.hidden);
        await rest(200);
      }
      target.classList.remove("paused");
    }
  };
}

/** Opens a panel at the side, and returns its body with a signal that ends when it closes. */
export function drawer(/** @type {string} */ title) {
  const body = h("div");
  const closed = new AbortController();
  const refocus = noteFocus(document.querySelector("main") ?? document.body);
  const dialog = h("dialog", { ariaLabel: title });
  dialog.append(
    h(
      "div",
      "inside",
      h(
        "div",
        "bar",
        h("h2", "", title),
        button("Close", () => dialog.close()),
      ),
      body,
    ),
  );
  dialog.addEventListener("click", (event) => event.target === dialog && dialog.close());
  dialog.onclose = () => {
    closed.abort();
    dialog.remove();
    refocus();
  };
  document.body.append(dialog);
  dialog.showModal();
  return { body, signal: closed.signal };
}
