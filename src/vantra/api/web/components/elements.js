// Small elements that the pages share.

import { createElement } from "../dom.js";
import { capitalizeText } from "../format.js";
import { buildUrl } from "../routes.js";
import { session } from "../session.js";

export const createLink = (page, parameters, ...children) =>
  createElement("a", { href: buildUrl(page, parameters) }, children);

export const createLoopLink = (id) => createLink("loop", { id }, id);

export const createResourceLink = (id) => createLink("resource", { id }, id);

export const createPairLink = ({ sender, receiver }, text = `${sender} → ${receiver}`) =>
  createLink("pair", { sender, receiver }, text);

export const joinNodes = (nodes, separator = ", ") =>
  nodes.filter(Boolean).map((node, index) => [index > 0 && separator, node]);

export const createResourceLinks = (ids) => joinNodes(ids.map(createResourceLink));

/** Link to the current page on each other node. */
export const createPeerLinks = () =>
  joinNodes(
    session.peerUrls.map((url) =>
      createElement("a", { href: `${url}/${location.hash}`, target: "_blank" }, new URL(url).host),
    ),
  );

/** `severity` is "danger", "unrated", "warning", "info", "success" or "neutral". */
export const createBadge = (text, severity = "neutral") => createElement(`span.badge.${severity}`, {}, text);

export const createNotice = (severity, ...children) => createElement(`p.notice.${severity}`, {}, children);

export const createErrorMessage = (error) =>
  createElement("p.notice.danger", { role: "alert" }, capitalizeText(error.message));

export const createEmptyMessage = (...children) => createElement("p.empty", {}, children);

/** `data-action` prevents `patchChildren` from retaining the listener under another label. */
export const createButton = (label, onclick, attributes = {}) =>
  createElement("button", { type: "button", "data-action": label, onclick, ...attributes }, label);

export function createPageHeading(title, subtitle = null, ...controls) {
  return createElement(
    "div.heading",
    {},
    createElement(
      "div",
      {},
      createElement("h1", {}, title),
      subtitle && createElement("p.muted", {}, subtitle),
    ),
    createElement("div.controls", {}, controls),
  );
}

export const createCard = (title, ...children) =>
  createElement("section.card", { "aria-label": title }, createElement("h2", {}, title), children);

export function createInputField(label, attributes) {
  return createElement(
    "label.field",
    {},
    label,
    createElement("input", { autocomplete: "off", spellcheck: "false", ...attributes }),
  );
}

export const createFilterField = (label, name, parameters) =>
  createInputField(label, {
    name,
    id: `${name}-filter`,
    value: parameters[name],
    placeholder: "any",
    size: 12,
  });

/** `options` is an array of [value, text]. */
export function createSelectField(label, id, options, selectedValue, onSelect) {
  const select = createElement(
    "select",
    { id, onchange: () => onSelect(select.value) },
    options.map(([value, text]) =>
      createElement("option", { value, selected: String(value) === String(selectedValue ?? "") }, text),
    ),
  );
  return createElement("div.field", {}, createElement("label", { for: id }, label), select);
}

/** Call `onSubmit` with the named fields' values. Submissions are ignored while it is pending. */
export function createForm(className, onSubmit, ...children) {
  const form = createElement(`form.${className}`, {}, children);
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    if (form.hasAttribute("aria-busy")) return;
    form.setAttribute("aria-busy", "true");
    try {
      await onSubmit(
        Object.fromEntries([...new FormData(form)].map(([name, value]) => [name, value.trim()])),
      );
    } finally {
      form.removeAttribute("aria-busy");
    }
  });
  return form;
}

export function createTable(headers, rows) {
  const headerRow = createElement(
    "tr",
    {},
    headers.map((header) => createElement("th", { scope: "col" }, header)),
  );
  const bodyRows = rows.map((cells) =>
    createElement(
      "tr",
      {},
      cells.map((cell, index) =>
        createElement("td", { "data-label": headers[index] }, createElement("div", {}, cell)),
      ),
    ),
  );
  const table = createElement(
    "table.data",
    {},
    createElement("thead", {}, headerRow),
    createElement("tbody", {}, bodyRows),
  );
  return createElement("div.scrollable", {}, table);
}

/** `entries` is an array of [term, value]; falsy entries are omitted. */
export function createDefinitionList(className, entries) {
  const createEntry = ([term, value]) =>
    createElement("div", {}, createElement("dt", {}, term), createElement("dd", {}, value));
  return createElement(`dl.${className}`, {}, entries.filter(Boolean).map(createEntry));
}
