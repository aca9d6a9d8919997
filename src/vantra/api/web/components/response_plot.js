// The plot of a response curve: measured points, the fit, the recommended range and where the sender runs.

import { createSvgElement } from "../dom.js";
import { formatChange, formatQuantity } from "../format.js";
import { formatHarm } from "./harms.js";
import {
  BOTTOM,
  HEIGHT,
  MARGIN,
  createFigure,
  createHorizontalLine,
  createLabel,
  createScale,
  createValueScale,
} from "./plot.js";

const HISTOGRAM_HEIGHT = 56;
export const INTERVAL_STANDARD_ERRORS = 1.96;

function createBar(className, [start, end], height, title) {
  return createSvgElement(
    `rect.${className}`,
    { x: Math.min(start, end), width: Math.abs(end - start), y: BOTTOM - height, height },
    createSvgElement("title", {}, title),
  );
}

/** `histogram` has the share of the sender's trials in equal bins of the configured range, if it is known. */
export function createResponsePlot(channel, curve, limit, histogram = []) {
  const { configured_low: low, configured_high: high } = limit;
  const signs = { minimize: [1], maximize: [-1] }[channel.goal] ?? [1, -1];
  const tolerances = signs.map((sign) => sign * channel.tolerance);
  const points = curve.points.map((point) => ({
    ...point,
    margin: INTERVAL_STANDARD_ERRORS * point.effect_error,
  }));
  const bounds = points.flatMap(({ effect, margin }) => [effect - margin, effect + margin]);
  const scaleY = createValueScale([...tolerances, ...curve.effects, ...bounds]);
  const caption =
    `Measured changes with 95% intervals, and the fitted curve. Dashed: the tolerance, ` +
    `${formatHarm(channel.tolerance, channel)}. Shaded: the recommended range.` +
    (histogram.length > 0 ? ` Bars: where ${limit.loop} usually runs.` : "");
  const quantity = channel.moment === "variance" ? "standard deviation of " : "";
  function createMarks(width) {
    const scaleX = createScale(Math.min(low, high), Math.max(low, high), MARGIN.left, width - MARGIN.right);
    const findBinEdge = (index) => scaleX(low + ((high - low) * index) / histogram.length);
    const vertices = curve.values.map((value, index) => `${scaleX(value)},${scaleY(curve.effects[index])}`);
    return [
      createBar(
        "recommended-range",
        [limit.low, limit.high].map((value) => scaleX(value)),
        BOTTOM - MARGIN.top,
        `Recommended: ${limit.low} to ${limit.high}`,
      ),
      histogram.map((share, index) =>
        createBar(
          "operation-bar",
          [index, index + 1].map(findBinEdge),
          (HISTOGRAM_HEIGHT * share) / Math.max(...histogram),
          `${Math.round(100 * share)}% of recent trials`,
        ),
      ),
      tolerances.map((value) => createHorizontalLine("threshold", width, scaleY(value))),
      points.map(({ value, effect, margin }) => [
        createSvgElement("line.error-bar", {
          x1: scaleX(value),
          x2: scaleX(value),
          y1: scaleY(effect - margin),
          y2: scaleY(effect + margin),
        }),
        createSvgElement(
          "circle.reading",
          { cx: scaleX(value), cy: scaleY(effect), r: 3 },
          createSvgElement("title", {}, `${value}: ${formatChange(effect)} ± ${formatQuantity(margin, channel.unit)}`),
        ),
      ]),
      createSvgElement("polyline.response-curve", { points: vertices.join(" ") }),
      scaleX.ticks.map((tick) => createLabel(scaleX(tick), BOTTOM + 18, "middle", tick)),
      createLabel((MARGIN.left + width) / 2, HEIGHT - 6, "middle", curve.parameter),
    ];
  }
  const axisTitle = `change of ${quantity}${channel.channel}`;
  return createFigure({ scaleY, axisTitle, unit: channel.unit, caption }, createMarks);
}
