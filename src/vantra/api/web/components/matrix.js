// The status of every pair on a resource. A large matrix has a canvas overview of all pairs, and
// a labelled grid of one window into it.

import { describePath } from "../descriptions.js";
import { createElement, setChildren } from "../dom.js";
import { formatCount } from "../format.js";
import { shortenIds } from "../labels.js";
import { buildUrl, getIntegerParameter, openPage, replaceParameters } from "../routes.js";

const WINDOW_SIZE = 50;
const MAX_LABEL_LENGTH = 17;
const NOT_A_PAIR = "-";
const CELL_TYPES = {
  H: { className: "cell-harmful", symbol: "!", label: "Harmful" },
  G: { className: "cell-unrated", symbol: "±", label: "No goal: may be harmful" },
  C: { className: "cell-coupled", symbol: "+", label: "Helpful" },
  E: { className: "cell-other-resource", symbol: "↗", label: "Coupled through another resource" },
  U: { className: "cell-uncoupled", symbol: "", label: "Uncoupled" },
  R: { className: "cell-reduced", symbol: "~", label: "Uncoupled at reduced amplitude" },
  X: { className: "cell-undecided", symbol: "?", label: "Undecided" },
  F: { className: "cell-undecided", symbol: "*", label: "Uncoupled before a fleet change" },
  O: { className: "cell-open", symbol: "○", label: "Open" },
  N: { className: "cell-unmeasured", symbol: "·", label: "Not measured" },
  P: { className: "cell-none", symbol: "×", label: "Between loops of other owners" },
  [NOT_A_PAIR]: { className: "cell-none", symbol: "", label: "Not a pair" },
};
const KEY_OFFSETS = {
  ArrowUp: [-1, 0],
  ArrowDown: [1, 0],
  ArrowLeft: [0, -1],
  ArrowRight: [0, 1],
  PageUp: [-WINDOW_SIZE, 0],
  PageDown: [WINDOW_SIZE, 0],
  Home: [0, -WINDOW_SIZE],
  End: [0, WINDOW_SIZE],
};

const clampValue = (value, minimum, maximum) => Math.max(minimum, Math.min(value, maximum));

/** Combine the API's status and note of a cell. A verdict that is not current does not clear the pair. */
export function getCellCode(status, note) {
  return note === "G" || ("XF".includes(note) && "UR".includes(status)) ? note : status;
}

function createLegend(rows) {
  const counts = {};
  for (const row of rows) for (const code of row) counts[code] = (counts[code] ?? 0) + 1;
  const items = Object.entries(CELL_TYPES)
    .filter(([code]) => code !== NOT_A_PAIR && counts[code])
    .map(([code, { className, symbol, label }]) =>
      createElement(
        "li",
        {},
        createElement(`span.cell.${className}`, { "aria-hidden": "true" }, symbol),
        `${label}: ${formatCount(counts[code])}`,
      ),
    );
  return createElement("ul.legend", {}, items);
}

function drawOverview(rows) {
  const canvas = createElement("canvas", {
    width: rows[0].length,
    height: rows.length,
    role: "img",
    "aria-label": "Overview of all pairs",
  });
  const context = canvas.getContext("2d");
  const style = getComputedStyle(document.documentElement);
  for (const [code, { className }] of Object.entries(CELL_TYPES)) {
    context.fillStyle = style.getPropertyValue(`--${className}`);
    rows.forEach((row, rowIndex) => {
      for (const run of row.matchAll(new RegExp(`${code}+`, "g"))) {
        context.fillRect(run.index, rowIndex, run[0].length, 1);
      }
    });
  }
  return canvas;
}

function createHeaderCell(id, label, scope) {
  const link = createElement("a", { href: buildUrl("loop", { id }), title: id, tabindex: -1 }, label);
  return createElement("th", { scope }, link);
}

class MatrixView {
  constructor(matrix) {
    this.matrix = matrix;
    this.paths = new Map(
      matrix.indirectPairs.map((pair) => [`${pair.sender} ${pair.receiver}`, describePath(pair)]),
    );
    this.labels = shortenIds([...matrix.senders, ...matrix.receivers], MAX_LABEL_LENGTH);
    this.origin = this.clampOrigin(getIntegerParameter("row"), getIntegerParameter("column"));
    this.windowOutline = createElement("div.window-outline");
    this.cellDescription = createElement(
      "p.muted.cell-description",
      {},
      "Select a cell to open the pair. Arrow keys move between cells.",
    );
    this.grid = createElement("table.matrix", {
      role: "grid",
      "aria-label": "Pairs, with receivers in rows and senders in columns",
      onclick: (event) => this.openPair(event.target),
      onkeydown: (event) => this.handleKey(event),
      onkeyup: (event) => event.key in KEY_OFFSETS && this.saveOrigin(),
      onpointerover: (event) => this.describeCell(event.target),
      onfocusin: (event) => this.describeCell(event.target),
    });
    this.renderWindow();
  }

  /** Return the pair that `element` displays, or null if it is not a data cell. */
  findPair(element) {
    if (!element.matches("td.cell")) return null;
    const row = this.origin.row + element.parentElement.sectionRowIndex;
    const column = this.origin.column + element.cellIndex - 1;
    const { senders, receivers, rows } = this.matrix;
    return { row, column, sender: senders[column], receiver: receivers[row], code: rows[row][column] };
  }

  openPair(element) {
    const pair = this.findPair(element);
    if (pair && pair.code !== NOT_A_PAIR && pair.code !== "P")
      openPage("pair", { sender: pair.sender, receiver: pair.receiver, resource: this.matrix.resource });
  }

  describeCell(element) {
    if (this.findPair(element)) this.cellDescription.textContent = element.title;
  }

  handleKey(event) {
    if (event.key === "Enter") return this.openPair(event.target);
    const pair = this.findPair(event.target);
    const offsets = KEY_OFFSETS[event.key];
    if (!pair || !offsets || event.altKey) return;
    event.preventDefault();
    const row = clampValue(pair.row + offsets[0], 0, this.matrix.receivers.length - 1);
    const column = clampValue(pair.column + offsets[1], 0, this.matrix.senders.length - 1);
    this.moveWindow(
      clampValue(this.origin.row, row - WINDOW_SIZE + 1, row),
      clampValue(this.origin.column, column - WINDOW_SIZE + 1, column),
    );
    const previousCell = this.grid.querySelector("td[tabindex]");
    const cell = this.grid.tBodies[0].rows[row - this.origin.row].cells[column - this.origin.column + 1];
    cell.tabIndex = 0;
    cell.focus();
    if (previousCell !== cell) previousCell.removeAttribute("tabindex");
  }

  clampOrigin(firstRow, firstColumn) {
    const row = clampValue(Math.round(firstRow), 0, this.matrix.receivers.length - WINDOW_SIZE);
    const column = clampValue(Math.round(firstColumn), 0, this.matrix.senders.length - WINDOW_SIZE);
    return { row, column };
  }

  /** Browsers limit the rate of history updates, so the origin is saved only at the end of a gesture. */
  saveOrigin() {
    replaceParameters({ row: this.origin.row || null, column: this.origin.column || null });
  }

  moveWindow(firstRow, firstColumn) {
    const { row, column } = this.clampOrigin(firstRow, firstColumn);
    if (row === this.origin.row && column === this.origin.column) return;
    this.origin = { row, column };
    this.renderWindow();
  }

  renderWindow() {
    const { matrix, origin } = this;
    const senders = matrix.senders.slice(origin.column, origin.column + WINDOW_SIZE);
    const receivers = matrix.receivers.slice(origin.row, origin.row + WINDOW_SIZE);
    const bodyRows = receivers.map((receiver, rowIndex) => {
      const cells = senders.map((sender, columnIndex) => {
        const { className, symbol, label } =
          CELL_TYPES[matrix.rows[origin.row + rowIndex][origin.column + columnIndex]];
        const title = `${sender} → ${receiver}: ${label}${this.paths.get(`${sender} ${receiver}`) ?? ""}`;
        const tabindex = rowIndex === 0 && columnIndex === 0 ? 0 : null;
        return createElement(`td.cell.${className}`, { title, "aria-label": title, tabindex }, symbol);
      });
      return createElement("tr", {}, createHeaderCell(receiver, this.labels.get(receiver), "row"), cells);
    });
    const corner = createElement("td.muted", {}, "Sender →", createElement("br"), "Receiver ↓");
    const headerRow = createElement(
      "tr",
      {},
      corner,
      senders.map((id) => createHeaderCell(id, this.labels.get(id), "col")),
    );
    setChildren(this.grid, createElement("thead", {}, headerRow), createElement("tbody", {}, bodyRows));
    Object.assign(this.windowOutline.style, {
      top: `${(100 * origin.row) / matrix.receivers.length}%`,
      left: `${(100 * origin.column) / matrix.senders.length}%`,
      height: `${(100 * receivers.length) / matrix.receivers.length}%`,
      width: `${(100 * senders.length) / matrix.senders.length}%`,
    });
  }

  createOverview() {
    const canvas = drawOverview(this.matrix.rows);
    const centerWindow = (event) => {
      if (event.buttons !== 1) return;
      canvas.setPointerCapture(event.pointerId);
      this.moveWindow(
        (event.offsetY / canvas.clientHeight) * canvas.height - WINDOW_SIZE / 2,
        (event.offsetX / canvas.clientWidth) * canvas.width - WINDOW_SIZE / 2,
      );
    };
    canvas.addEventListener("pointerdown", centerWindow);
    canvas.addEventListener("pointermove", centerWindow);
    canvas.addEventListener("pointerup", () => this.saveOrigin());
    const caption = `All ${canvas.height} receivers and ${canvas.width} senders. Click or drag to move the window that the grid shows.`;
    return createElement(
      "figure.overview",
      {},
      createElement("div", {}, canvas, this.windowOutline),
      createElement("figcaption.muted.small", {}, caption),
    );
  }
}

/** `matrix` has at least one sender and one receiver. */
export function createMatrix(matrix) {
  const view = new MatrixView(matrix);
  const isLarge = Math.max(matrix.senders.length, matrix.receivers.length) > WINDOW_SIZE;
  const panels = createElement(
    "div.matrix-panels",
    {},
    isLarge && view.createOverview(),
    createElement("div.scrollable", {}, view.grid),
  );
  return [createLegend(matrix.rows), view.cellDescription, panels];
}
