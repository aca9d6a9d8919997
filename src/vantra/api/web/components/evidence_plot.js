// Plots of a verdict's evidence: the readings with the push windows, and both edges against the threshold.

import { createElement, createSvgElement } from "../dom.js";
import { formatChange, formatPlural, formatQuantity } from "../format.js";

const HEIGHT = 320;
const MARGIN = { top: 28, right: 16, bottom: 44, left: 72 };
const BOTTOM = HEIGHT - MARGIN.bottom;

/** Return a linear function from [minimum, maximum] to [start, end], with round `ticks`. */
function createScale(minimum, maximum, start, end) {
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

function createValueScale(values) {
  const [minimum, maximum] = [Math.min(...values), Math.max(...values)];
  const padding = 0.1 * (maximum - minimum) || 1;
  return createScale(minimum - padding, maximum + padding, BOTTOM, MARGIN.top);
}

const createLabel = (x, y, anchor, text) => createSvgElement("text", { x, y, "text-anchor": anchor }, text);

const createHorizontalLine = (className, width, y) =>
  createSvgElement(`line.${className}`, { x1: MARGIN.left, x2: width - MARGIN.right, y1: y, y2: y });

function createFigure({ width, scaleY, axisTitle, unit, caption }, ...marks) {
  const grid = scaleY.ticks.map((tick) => [
    createHorizontalLine("grid", width, scaleY(tick)),
    createLabel(MARGIN.left - 8, scaleY(tick) + 4, "end", tick),
  ]);
  const title = createLabel(MARGIN.left, 14, "start", unit ? `${axisTitle} (${unit})` : axisTitle);
  const plot = createSvgElement(
    "svg.plot",
    { viewBox: `0 0 ${width} ${HEIGHT}`, role: "img", "aria-label": `Plot of ${axisTitle}` },
    grid,
    title,
    marks,
  );
  plot.style.minWidth = `${0.7 * width}px`;
  const figure = createElement(
    "figure",
    {},
    createElement("div.scrollable", {}, plot),
    createElement("figcaption.muted.small", {}, caption),
  );
  Object.assign(figure.style, { flex: `${width} 1 ${0.7 * width}px`, maxWidth: `${1.2 * width}px` });
  return figure;
}

export function createReadingsPlot(trace, unit) {
  const width = 900;
  const times = [...trace.times, ...trace.push_windows.flat()];
  const startTime = Math.min(...times);
  const scaleMinutes = createScale(
    0,
    (Math.max(...times) - startTime) / 60,
    MARGIN.left,
    width - MARGIN.right,
  );
  const scaleX = (time) => scaleMinutes((time - startTime) / 60);
  // A missing reading is null, and interrupts the line.
  const points = trace.readings
    .map((value, index) => ({
      value,
      time: trace.times[index],
      isConnected: index > 0 && trace.readings[index - 1] !== null,
    }))
    .filter(({ value }) => value !== null);
  const scaleY = createValueScale(points.map(({ value }) => value));
  const line = points.map(
    ({ time, value, isConnected }) => `${isConnected ? "L" : "M"}${scaleX(time)},${scaleY(value)}`,
  );
  const caption =
    `${formatPlural(points.length, "reading")} of ${trace.receiver} while it held. ` +
    `Shaded: ${formatPlural(trace.push_windows.length, "randomly timed push window")} of ${trace.sender} under token ${trace.token}.`;
  return createFigure(
    { width, scaleY, axisTitle: trace.channel, unit, caption },
    trace.push_windows.map(([start, end]) =>
      createSvgElement("rect.push-window", {
        x: scaleX(start),
        width: scaleX(end) - scaleX(start),
        y: MARGIN.top,
        height: BOTTOM - MARGIN.top,
      }),
    ),
    createSvgElement("path.readings", { d: line.join(" ") }),
    points.map(({ time, value }) =>
      createSvgElement(
        "circle.reading",
        { cx: scaleX(time), cy: scaleY(value), r: 2.5 },
        createSvgElement("title", {}, `${value} ${unit}`),
      ),
    ),
    scaleMinutes.ticks.map((tick) => createLabel(scaleMinutes(tick), BOTTOM + 18, "middle", tick)),
    createLabel((MARGIN.left + width) / 2, HEIGHT - 6, "middle", "minutes"),
  );
}

export function createEdgesPlot({ rise, fall, threshold, unit }) {
  const width = 340;
  const barWidth = 56;
  const scaleY = createValueScale([rise, fall, threshold, -threshold]);
  const createBar = (label, value, x) => [
    createSvgElement("rect.edge-bar", {
      x: x - barWidth / 2,
      width: barWidth,
      y: scaleY(Math.max(0, value)),
      height: Math.abs(scaleY(value) - scaleY(0)),
    }),
    createLabel(x, BOTTOM + 18, "middle", label),
    createLabel(x, BOTTOM + 35, "middle", formatChange(value, unit)),
  ];
  const caption = `Dashed: the threshold, ±${formatQuantity(threshold, unit)}. A coupling requires both edges to exceed it, with opposite signs.`;
  return createFigure(
    { width, scaleY, axisTitle: "change at each edge", unit, caption },
    createBar("Push starts", rise, 135),
    createBar("Push ends", fall, 260),
    [threshold, -threshold].map((value) => createHorizontalLine("threshold", width, scaleY(value))),
  );
}
