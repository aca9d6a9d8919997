// Numbers, durations and times as text.

const SIGNIFICANT_FORMAT = new Intl.NumberFormat("en-US", { maximumSignificantDigits: 3 });
const COUNT_FORMAT = new Intl.NumberFormat("en-US", { maximumFractionDigits: 1 });
const TIME_FORMAT = new Intl.DateTimeFormat(undefined, {
  year: "numeric",
  month: "short",
  day: "numeric",
  hour: "2-digit",
  minute: "2-digit",
  hourCycle: "h23",
  timeZoneName: "short",
});

export const formatCount = (count) => COUNT_FORMAT.format(count);

export const formatPlural = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;

/** Round to 3 significant digits. The API encodes a non-finite number as null. */
export function formatNumber(value) {
  if (value === null) return "unknown";
  const magnitude = Math.abs(value);
  const isExtreme = magnitude > 0 && (magnitude < 1e-4 || magnitude >= 1e9);
  return (isExtreme ? value.toExponential(2) : SIGNIFICANT_FORMAT.format(value)).replace(/^-/, "−");
}

export const formatQuantity = (value, unit) => `${formatNumber(value)} ${unit}`.trim();

export const formatChange = (value, unit = "") => (value > 0 ? "+" : "") + formatQuantity(value, unit);

export const formatPercentChange = (percent) => `${formatChange(Number(percent.toPrecision(2)))}%`;

export function formatDuration(seconds) {
  const [divisor, unit] = [
    [86400, "days"],
    [3600, "h"],
    [60, "min"],
  ].find(([size]) => seconds >= 2 * size) ?? [1, "s"];
  return `${Math.max(0, Math.round(seconds / divisor))} ${unit}`;
}

/** A longer push is not covered, so whole minutes are rounded down. */
export const formatPushLength = (seconds) =>
  seconds < 600 ? `${formatCount(seconds < 10 ? seconds : Math.round(seconds))} s` : `${Math.floor(Math.round(seconds) / 60)} min`;

export const formatTime = (serviceTime) => TIME_FORMAT.format(serviceTime * 1000);

export const capitalizeText = (text) => text.charAt(0).toUpperCase() + text.slice(1);

export const formatEnumValue = (value) => capitalizeText(value.replaceAll("_", " "));

/** Parameter values are configuration, so they are not rounded. */
export const formatValues = (values) =>
  Object.entries(values)
    .map(([name, value]) => `${name} = ${value}`)
    .join(", ");
