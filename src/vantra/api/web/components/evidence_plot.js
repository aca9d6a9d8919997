// Plots of a verdict's evidence: each train's readings and fitted response, and both edges against the threshold.

import { createElement, createSvgElement } from "../dom.js";
import { formatChange, formatPlural, formatQuantity } from "../format.js";
import {
  BOTTOM,
  createFigure,
  createHorizontalLine,
  createLabel,
  createScale,
  createValueScale,
  HEIGHT,
  MARGIN,
} from "./plot.js";

const BAR_WIDTH = 56;
// Readings that are more than this many usual intervals apart are not joined.
const MAX_GAP_INTERVALS = 2.5;

function splitTrains(trace) {
  const startIndexes = trace.train_start_indexes.length > 0 ? trace.train_start_indexes : [0];
  return startIndexes.map((startIndex, index) => {
    const sliceSeries = (values) => values.slice(startIndex, startIndexes[index + 1]);
    const times = sliceSeries(trace.times);
    return {
      times,
      readings: sliceSeries(trace.readings),
      adjustedReadings: sliceSeries(trace.adjusted_readings),
      fittedReadings: sliceSeries(trace.fitted_readings),
      pushWindows: trace.push_windows.filter(([start, end]) => start <= times.at(-1) && end >= times[0]),
    };
  });
}

function createTrainFigure({ times, pushWindows }, readings, fittedReadings, figure) {
  const scaleY = createValueScale([...readings, ...fittedReadings]);
  const allTimes = [...times, ...pushWindows.flat()];
  const startTime = Math.min(...allTimes);
  const intervals = times.slice(1).map((time, index) => time - times[index]);
  const maxGap = MAX_GAP_INTERVALS * intervals.toSorted((first, second) => first - second)[intervals.length >> 1];
  const isJoined = (values, index) => Number.isFinite(values[index - 1]) && intervals[index - 1] <= maxGap;
  return createFigure({ ...figure, scaleY }, (width) => {
    const scaleMinutes = createScale(
      0,
      (Math.max(...allTimes) - startTime) / 60,
      MARGIN.left,
      width - MARGIN.right,
    );
    const scaleX = (time) => scaleMinutes((time - startTime) / 60);
    // A missing reading is null. Like a gap, it interrupts the line.
    const formatCommand = (value, index, values) =>
      value === null
        ? ""
        : `${isJoined(values, index) ? "L" : "M"}${scaleX(times[index])},${scaleY(value)}`;
    return [
      pushWindows.map(([start, end]) =>
        createSvgElement("rect.push-window", {
          x: scaleX(start),
          width: scaleX(end) - scaleX(start),
          y: MARGIN.top,
          height: BOTTOM - MARGIN.top,
        }),
      ),
      createSvgElement("path.readings", { d: readings.map(formatCommand).join("") }),
      readings.map(
        (value, index) =>
          value !== null &&
          createSvgElement(
            "circle.reading",
            { cx: scaleX(times[index]), cy: scaleY(value), r: 2 },
            createSvgElement("title", {}, `${value} ${figure.unit}`),
          ),
      ),
      fittedReadings.length > 0 &&
        createSvgElement("path.fitted-response", { d: fittedReadings.map(formatCommand).join("") }),
      scaleMinutes.ticks.map((tick) => createLabel(scaleMinutes(tick), BOTTOM + 18, "middle", tick)),
      createLabel((MARGIN.left + width) / 2, HEIGHT - 6, "middle", "minutes"),
    ];
  });
}

/** Return one row of plots for each train of `trace`. */
export function createTrainPlots(trace, unit) {
  return splitTrains(trace).map((train, index, trains) => {
    const prefix = trains.length > 1 ? `Train ${index + 1} of ${trains.length}: ` : "";
    const rawFigure = createTrainFigure(train, train.readings, [], {
      axisTitle: trace.channel,
      unit,
      caption:
        `${prefix}${formatPlural(train.readings.filter(Number.isFinite).length, "raw reading")} of ${trace.receiver} while it held. ` +
        `Shaded: ${formatPlural(train.pushWindows.length, "randomly timed push window")} of ${trace.sender}` +
        (trains.length > 1 ? "." : ` under token ${trace.token}.`),
    });
    const adjustedFigure =
      train.adjustedReadings.length > 0 &&
      createTrainFigure(train, train.adjustedReadings, train.fittedReadings, {
        axisTitle: `${trace.channel}, adjusted`,
        unit,
        caption: "The same readings with drift and settling removed. Bold line: the fitted response.",
      });
    return createElement("div.plots", {}, rawFigure, adjustedFigure);
  });
}

export function createEdgesPlot({ rise, fall, threshold, unit }) {
  const scaleY = createValueScale([rise, fall, threshold, -threshold]);
  const createBar = (label, value, x) => [
    createSvgElement("rect.edge-bar", {
      x: x - BAR_WIDTH / 2,
      width: BAR_WIDTH,
      y: scaleY(Math.max(0, value)),
      height: Math.abs(scaleY(value) - scaleY(0)),
    }),
    createLabel(x, BOTTOM + 18, "middle", label),
    createLabel(x, BOTTOM + 35, "middle", formatChange(value, unit)),
  ];
  const caption =
    `Dashed: the threshold, ±${formatQuantity(threshold, unit)}. A coupling requires both edges to exceed it, with opposite signs. ` +
    "The threshold applies to the edges, not to the size. The edges come from the confirming pushes alone, and the size from a " +
    "separate fit of the pair's readings, so they can differ, most of all on a slow channel.";
  return createFigure({ scaleY, axisTitle: "change at each edge", unit, caption }, (width) => {
    const scaleX = createScale(0, 4, MARGIN.left, width - MARGIN.right);
    return [
      createBar("Push starts", rise, scaleX(1)),
      createBar("Push ends", fall, scaleX(3)),
      [threshold, -threshold].map((value) => createHorizontalLine("threshold", width, scaleY(value))),
    ];
  });
}
