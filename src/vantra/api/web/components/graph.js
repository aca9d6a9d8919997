// Draws couplings as a directed graph. Nodes link to loops and edges to evidence.

import { classifyCoupling, describeCoupling } from "../descriptions.js";
import { createSvgElement } from "../dom.js";
import { truncateText } from "../format.js";
import { buildUrl } from "../routes.js";
import { computeLayout } from "./graph_layout.js";

const NODE_HEIGHT = 24;
const ROW_HEIGHT = 34;
const COLUMN_GAP = 44;
const MIN_WIDTH = 460;
const CHARACTER_WIDTH = 6.7;
const MAX_LABEL_LENGTH = 21;
const ARROW_LENGTH = 8;

function createNode(id, { x, y }, nodeWidth) {
  return createSvgElement(
    "a.node",
    { href: buildUrl("loop", { id }) },
    createSvgElement("title", {}, id),
    createSvgElement("rect", {
      x: x - nodeWidth / 2,
      y: y - NODE_HEIGHT / 2,
      width: nodeWidth,
      height: NODE_HEIGHT,
      rx: 6,
    }),
    createSvgElement("text", { x, y }, truncateText(id, MAX_LABEL_LENGTH)),
  );
}

function createEdge(verdict, source, target, nodeWidth) {
  // 1 is a node's right side and -1 its left. An edge within one column uses the right side twice.
  const sourceSide = target.x < source.x ? -1 : 1;
  const targetSide = target.x > source.x ? -1 : 1;
  // Separates the two edges of a mutual coupling.
  const offset = (target.x - source.x || target.y - source.y) < 0 ? 8 : 0;
  const [startX, startY] = [source.x + (sourceSide * nodeWidth) / 2, source.y + offset];
  const [endX, endY] = [target.x + targetSide * (nodeWidth / 2 + ARROW_LENGTH), target.y + offset];
  const controlDistance = source.x === target.x ? COLUMN_GAP / 2 - offset : Math.abs(endX - startX) / 2;
  const controlPoints = `${startX + sourceSide * controlDistance},${startY} ${endX + targetSide * controlDistance},${endY}`;
  const curve = `M${startX},${startY} C${controlPoints} ${endX},${endY}`;
  const { sender, receiver } = verdict;
  return createSvgElement(
    `a.edge.${classifyCoupling(verdict).severity}`,
    { href: buildUrl("pair", { sender, receiver }) },
    createSvgElement("title", {}, describeCoupling(verdict)),
    createSvgElement("path.pointer-target", { d: curve }),
    createSvgElement("path.curve", { d: curve }),
    createSvgElement("path.arrowhead", { d: `M${endX},${endY - 4} v8 l${-targetSide * ARROW_LENGTH},-4 z` }),
  );
}

/** Return the SVG element and its edge elements, in the order of `verdicts`. */
export function createGraph(verdicts) {
  const { positions, rowCount, columnCount } = computeLayout(verdicts);
  const labelLength = Math.min(MAX_LABEL_LENGTH, Math.max(...[...positions.keys()].map((id) => id.length)));
  const nodeWidth = labelLength * CHARACTER_WIDTH + 14;
  const width = Math.max(MIN_WIDTH, columnCount * (nodeWidth + COLUMN_GAP));
  const centers = new Map(
    [...positions].map(([id, { widthFraction, row }]) => {
      const x = 2 + nodeWidth / 2 + widthFraction * (width - nodeWidth - COLUMN_GAP / 2 - 4);
      return [id, { x, y: (row + 0.5) * ROW_HEIGHT }];
    }),
  );
  const edges = verdicts.map((verdict) =>
    createEdge(verdict, centers.get(verdict.sender), centers.get(verdict.receiver), nodeWidth),
  );
  const nodes = [...centers].map(([id, center]) => createNode(id, center, nodeWidth));
  const attributes = {
    viewBox: `0 0 ${width} ${rowCount * ROW_HEIGHT}`,
    role: "group",
    "aria-label": "Directed graph of the listed couplings",
  };
  const graph = createSvgElement("svg.graph", attributes, edges, nodes);
  // Bounds on the scale keep the labels legible; a wider graph scrolls.
  Object.assign(graph.style, { minWidth: `${0.7 * width}px`, maxWidth: `${1.15 * width}px` });
  return { graph, edges };
}
