// Labelled rows along a time axis, with zooming by mouse and keyboard.

import { button, color, darkMode, fill, h } from "./dom.js";
import { clock } from "./format.js";

/** @typedef {{from: number, to: number}} Span Milliseconds since 1970. */
/** @typedef {(from: number, to: number, tone: string, height: number, alpha?: number, text?: string) => void} Brush Paints a bar, whose height is a share of the row's, with its text if that fits. */
/**
 * @typedef {object} Row
 * @property {import("./dom.js").Child} label
 * @property {string} [section] Makes the row a heading in this colour.
 * @property {(brush: Brush) => void} [paint]
 * @property {(near: Span) => {text: string, pick?: () => void} | undefined} [at] Says what is under the pointer.
 */
/** @typedef {{time: number, tone: string, label: import("./dom.js").Child}} Marker */

const MIN_SPAN = 10;
const TICK_PIXELS = 130;
const STEPS = [
  1, 2, 5, 10, 20, 50, 100, 200, 500, 1e3, 2e3, 5e3, 1e4, 15e3, 3e4, 6e4, 12e4, 3e5, 6e5, 9e5, 18e5, 36e5, 108e5, 216e5,
  864e5,
];

/** Returns round local times within a span, each with its label. @param {Span} span @param {number} width */
export function ticks({ from, to }, width) {
  const least = ((to - from) * TICK_PIXELS) / Math.max(width, TICK_PIXELS);
  const step = STEPS.find((step) => step >= least) ?? Math.ceil(least / 864e5) * 864e5;
  const offset = new Date(from).getTimezoneOffset() * 6e4;
  const style = step < 1000 ? "exact" : step < 108e5 ? "seconds" : "date";
  const list = [];
  for (let time = Math.ceil((from - offset) / step) * step + offset; time <= to; time += step) {
    list.push({ time, label: clock(time, style) });
  }
  return list;
}

/**
 * @param {{label: string, rowHeight: number, signal: AbortSignal, onZoom: (span?: Span) => void}} options
 * onZoom is asked for another span, or with none, for the first again.
 */
export function lanes({ label, rowHeight, signal, onZoom }) {
  const canvas = h("canvas", { role: "img", ariaLabel: label });
  const [axis, names, overlay, selection] = [h("div", "axis"), h("div", "names"), h("div"), h("div", "selection")];
  const tip = h("div", { className: "tip", hidden: true });
  const stage = h("div", { className: "stage", tabIndex: 0, role: "group" }, canvas, overlay, selection, tip);
  stage.ariaLabel = `${label}. The arrow keys move it, and plus, minus and zero zoom it.`;
  const element = h("div", "lanes", h("div", "axis"), axis, names, stage);
  element.style.setProperty("--row", `${rowHeight}px`);

  let span = { from: 0, to: 1 };
  /** @type {Row[]} */
  let rows = [];
  /** @type {Marker[]} */
  let markers = [];
  /** @type {number | undefined} */
  let dragFrom;

  const share = (/** @type {number} */ time) => (time - span.from) / (span.to - span.from);
  const timeAt = (/** @type {number} */ x) => span.from + (x / stage.clientWidth) * (span.to - span.from);

  /** @param {HTMLElement} item @param {number} time */
  function placed(item, time) {
    item.style.left = `${100 * share(time)}%`;
    item.classList.toggle("late", (1 - share(time)) * stage.clientWidth < Math.min(140, stage.clientWidth / 2));
    item.style.setProperty("--room", `${Math.max(share(time), 1 - share(time)) * 100}cqw`);
    return item;
  }

  function draw() {
    const [width, height] = [stage.clientWidth, rows.length * rowHeight];
    const pen = canvas.getContext("2d");
    if (!pen || !width) return;
    [canvas.width, canvas.height] = [width * devicePixelRatio, height * devicePixelRatio];
    canvas.style.height = `${height}px`;
    pen.scale(devicePixelRatio, devicePixelRatio);
    const marks = ticks(span, width);
    fill(
      axis,
      marks
        .filter(({ time }) => share(time) * width < width - 80)
        .map(({ time, label }) => placed(h("span", "", label), time)),
    );
    pen.fillStyle = color("line");
    for (const { time } of marks) pen.fillRect(Math.round(share(time) * width), 0, 1, height);

    pen.font = "600 11px system-ui, sans-serif";
    let current = "";
    rows.forEach((row, i) => {
      /** @type {Brush} */
      const brush = (from, to, tone, size, alpha = 1, text = "") => {
        if (to < span.from || from > span.to) return;
        if (tone !== current) pen.fillStyle = color((current = tone));
        const [left, right] = [Math.max(0, share(from) * width), Math.min(width, share(to) * width)];
        pen.globalAlpha = alpha;
        // A gap tells neighbours apart, where there is room for one.
        const drawn = right - left > 3 ? right - left - 1 : Math.max(1, right - left);
        pen.fillRect(Math.min(left, width - drawn), (i + (1 - size) / 2) * rowHeight, drawn, size * rowHeight);
        if (!text || drawn < 30 || pen.measureText(text).width > drawn - 8) return;
        [pen.globalAlpha, pen.fillStyle] = [1, color((current = "on-accent"))];
        pen.fillText(text, left + 4, (i + 0.5) * rowHeight + 4);
      };
      if (row.section) brush(span.from, span.to, row.section, 1, 0.08);
      row.paint?.(brush);
    });
  }

  /** Scales the span about its middle, and moves it by a share of its length. */
  function move(scale = 1, shift = 0) {
    const length = span.to - span.from;
    const [middle, half] = [span.from + length * (0.5 + shift), Math.max(MIN_SPAN, length * scale) / 2];
    onZoom({ from: middle - half, to: middle + half });
  }

  /** @type {[key: string, label: string, title: string, action: () => void][]} */
  const actions = [
    ["ArrowLeft", "←", "Earlier", () => move(1, -0.25)],
    ["ArrowRight", "→", "Later", () => move(1, 0.25)],
    ["+", "+", "Zoom in", () => move(0.5)],
    ["-", "−", "Zoom out", () => move(2)],
    ["0", "Reset", "Reset the zoom", () => onZoom()],
  ];
  stage.onkeydown = (event) => {
    const action = actions.find(([key]) => key === event.key)?.[3];
    if (!action || event.ctrlKey || event.metaKey || event.altKey) return;
    event.preventDefault();
    action();
  };

  function under(/** @type {PointerEvent} */ { offsetX, offsetY }) {
    return rows[Math.floor(offsetY / rowHeight)]?.at?.({ from: timeAt(offsetX - 3), to: timeAt(offsetX + 3) });
  }
  canvas.onpointerdown = (event) => {
    if (event.button !== 0) return;
    dragFrom = event.offsetX;
    canvas.setPointerCapture(event.pointerId);
  };
  canvas.onpointermove = (event) => {
    const found = dragFrom === undefined ? under(event) : undefined;
    canvas.style.cursor = found?.pick ? "pointer" : "crosshair";
    tip.hidden = !found;
    tip.textContent = found?.text ?? "";
    tip.style.left = `${Math.max(0, Math.min(event.offsetX + 12, stage.clientWidth - tip.offsetWidth))}px`;
    tip.style.top = `${event.offsetY + 16}px`;
    if (dragFrom === undefined) return;
    selection.style.left = `${Math.min(dragFrom, event.offsetX)}px`;
    selection.style.width = `${Math.abs(event.offsetX - dragFrom)}px`;
  };
  canvas.onpointerup = (event) => {
    if (dragFrom === undefined) return;
    const [left, right] = [dragFrom, event.offsetX].sort((a, b) => a - b);
    if (right - left < 5) under(event)?.pick?.();
    else onZoom({ from: timeAt(left), to: Math.max(timeAt(right), timeAt(left) + MIN_SPAN) });
  };
  canvas.onlostpointercapture = () => {
    dragFrom = undefined;
    selection.style.width = "0";
  };
  canvas.onpointerleave = () => (tip.hidden = true);

  let drawnWidth = 0;
  const resized = new ResizeObserver(
    () => drawnWidth !== (drawnWidth = stage.clientWidth) && requestAnimationFrame(draw),
  );
  resized.observe(stage);
  signal.addEventListener("abort", () => resized.disconnect());
  darkMode.addEventListener("change", draw, { signal });

  return {
    element,
    controls: h(
      "span",
      "joined",
      actions.map(([, label, title, action]) => Object.assign(button(label, action), { title, ariaLabel: title })),
    ),
    /** @param {Span} newSpan @param {Row[]} newRows @param {Marker[]} newMarkers */
    show(newSpan, newRows = rows, newMarkers = markers) {
      if (newRows !== rows)
        fill(
          names,
          newRows.map((row) => h("div", row.section ? `section ${row.section}` : "", row.label)),
        );
      [span, rows, markers] = [newSpan, newRows, newMarkers];
      const inside = markers.filter(({ time }) => time >= span.from && time <= span.to);
      const flags = inside.map(({ time, tone, label }, i) => {
        const flag = placed(h("div", `marker ${tone}`, h("span", "", label)), time);
        // Labels that are close go one below another.
        const near = inside.slice(0, i).filter((other) => Math.abs(share(other.time) - share(time)) < 0.12);
        flag.style.setProperty("--level", String(near.length % Math.max(1, rows.length)));
        return flag;
      });
      fill(overlay, flags);
      draw();
    },
  };
}

/** Returns the span that an address names, if it is one. @returns {Span | undefined} */
export function spanIn(/** @type {URLSearchParams} */ query) {
  const span = { from: Number(query.get("from")), to: Number(query.get("to")) };
  return query.has("from") && span.from < span.to && span.from >= 0 && span.to < 1e14 ? span : undefined;
}
