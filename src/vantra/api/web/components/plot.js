// Scales, axes and figures that the plots share.

import { createElement, createSvgElement, setChildren } from "../dom.js";

export const HEIGHT = 280;
export const MARGIN = { top: 28, right: 12, bottom: 44, left: 60 };
export const BOTTOM = HEIGHT - MARGIN.bottom;

/** Return a linear function from [minimum, maximum] to [start, end], with round `ticks`. */
export function createScale(minimum, maximum, start, end) {
  const span = maximum - minimum || 1;
  const magnitude = 10 ** Math.floor(Math.log10(span / 7));
  const step = magnitude * ([1, 2, 5].find((factor) => factor * magnitude >= span / 7) ?? 10);
  const firstIndex = Math.ceil(minimum / step);
  const tickCount = Math.floor(maximum / step) - firstIndex + 1;
  const ticks = Array.from({ length: tickCount }, (_, index) =>
    Number(((firstIndex + index) * step).toPrecision(12)),
  );
  return Object.assign((value) => start + ((value - minimum) / span) * (end - start), { ticks });
}

/** Values that are null are ignored. */
export function createValueScale(values) {
  const numbers = values.filter(Number.isFinite);
  const [minimum, maximum] = numbers.length > 0 ? [Math.min(...numbers), Math.max(...numbers)] : [0, 0];
  const padding = 0.1 * (maximum - minimum) || 1;
  return createScale(minimum - padding, maximum + padding, BOTTOM, MARGIN.top);
}

export const createLabel = (x, y, anchor, text) =>
  createSvgElement("text", { x, y, "text-anchor": anchor }, text);

export const createHorizontalLine = (className, width, y) =>
  createSvgElement(`line.${className}`, { x1: MARGIN.left, x2: width - MARGIN.right, y1: y, y2: y });

/** `createMarks(width)` runs whenever the figure's width changes, so that text keeps its size on any screen. */
export function createFigure({ scaleY, axisTitle, unit, caption }, createMarks) {
  const plot = createSvgElement("svg.plot", {
    height: HEIGHT,
    role: "img",
    "aria-label": `Plot of ${axisTitle}`,
  });
  const title = createLabel(0, 14, "start", unit ? `${axisTitle} (${unit})` : axisTitle);
  new ResizeObserver(
    ([
      {
        contentRect: { width },
      },
    ]) => {
      if (width === 0) return;
      const grid = scaleY.ticks.map((tick) => [
        createHorizontalLine("grid", width, scaleY(tick)),
        createLabel(MARGIN.left - 6, scaleY(tick) + 4, "end", tick),
      ]);
      setChildren(plot, grid, title, createMarks(width));
    },
  ).observe(plot);
  return createElement("figure", {}, plot, createElement("figcaption.muted.small", {}, caption));
}
