// Builds elements. Every string becomes a text node, and nothing here parses markup.

import { ApiError } from "./api.js";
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

/** Replaces an element's content. A link that had the focus passes it to its successor. */
export function fill(/** @type {Element} */ target, /** @type {Child[]} */ ...children) {
  const focused = document.activeElement;
  const href = focused instanceof HTMLAnchorElement && target.contains(focused) && focused.href;
  target.replaceChildren(...nodes(children));
  if (href) [...target.querySelectorAll("a")].find((a) => a.href === href)?.focus({ preventScroll: true });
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

export function statePill(/** @type {api.Job["state"]} */ state) {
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
  history.replaceState(null, "", `${location.hash.split("?")[0]}?${query}`);
}

/** Shows a failure in an element, unless the work was abandoned. */
export function report(/** @type {Element} */ target, /** @type {unknown} */ error) {
  if (error instanceof DOMException && error.name === "AbortError") return;
  if (!(error instanceof ApiError)) reportError(error);
  else if (error.code === "unauthenticated") dispatchEvent(new CustomEvent("signedout", { detail: error.message }));
  fill(target, h("p", { className: "error", role: "alert" }, error instanceof Error ? error.message : String(error)));
}

/**
 * Returns a function that starts work on an element, and abandons the work that it started before.
 * Work that returns a number is repeated after that many milliseconds.
 * @param {HTMLElement} target Is busy meanwhile, and shows failures.
 * @param {AbortSignal} visit
 */
export function worker(target, visit) {
  let current = new AbortController();
  return async function start(/** @type {(signal: AbortSignal, again: boolean) => Promise<number | void>} */ work) {
    current.abort();
    current = new AbortController();
    const signal = AbortSignal.any([visit, current.signal]);
    target.ariaBusy = "true";
    for (let again = false; !signal.aborted; again = true) {
      const pause = await work(signal, again).catch((error) => {
        if (!signal.aborted) report(target, error);
        return again && error.code === "unavailable" ? 3000 : undefined;
      });
      if (!signal.aborted) target.ariaBusy = "false";
      if (!pause) return;
      // A hidden tab asks for nothing, and text that is being copied stays.
      do await new Promise((resolve) => setTimeout(resolve, pause));
      while (!signal.aborted && (document.hidden || getSelection()?.isCollapsed === false));
    }
  };
}

/** Opens a panel at the side, and returns its body with a signal that ends when it closes. */
export function drawer(/** @type {string} */ title) {
  const body = h("div");
  const closed = new AbortController();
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
  };
  document.body.append(dialog);
  dialog.showModal();
  return { body, signal: closed.signal };
}
