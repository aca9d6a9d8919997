// Draws couplings as a directed graph. Nodes link to loops and edges to evidence.

import { classifyCoupling, describeCoupling } from "../descriptions.js";
import { createSvgElement } from "../dom.js";
import { shortenIds } from "../labels.js";
import { buildUrl } from "../routes.js";
import { computeLayout } from "./graph_layout.js";

const NODE_HEIGHT = 24;
const ROW_HEIGHT = 34;
const COLUMN_GAP = 44;
const MAX_WIDTH = 540;
const PAGE_MARGIN = 50;
const CHARACTER_WIDTH = 6.7;
const MAX_LABEL_LENGTH = 18;
const ARROW_LENGTH = 8;

function createNode({ id, x, y }, label, nodeWidth) {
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
    createSvgElement("text", { x, y }, label),
  );
}

function createEdge(verdict, source, target, nodeWidth) {
  const direction = Math.sign(target.x - source.x);
  // Separates the two edges of a mutual coupling.
  const offset = direction < 0 ? 8 : 0;
  const [startX, startY] = [source.x + (direction * nodeWidth) / 2, source.y + offset];
  const [endX, endY] = [target.x - direction * (nodeWidth / 2 + ARROW_LENGTH), target.y + offset];
  const middleX = (startX + endX) / 2;
  const curve = `M${startX},${startY} C${middleX},${startY} ${middleX},${endY} ${endX},${endY}`;
  const { sender, receiver } = verdict;
  return createSvgElement(
    `a.edge.${classifyCoupling(verdict).severity}`,
    { href: buildUrl("pair", { sender, receiver }) },
    createSvgElement("title", {}, describeCoupling(verdict)),
    createSvgElement("path.pointer-target", { d: curve }),
    createSvgElement("path.curve", { d: curve }),
    createSvgElement("path.arrowhead", { d: `M${endX},${endY - 4} v8 l${direction * ARROW_LENGTH},-4 z` }),
  );
}

/** Return the SVG element and its edge elements, in the order of `verdicts`. */
export function createGraph(verdicts) {
  const labels = shortenIds(
    verdicts.flatMap(({ sender, receiver }) => [sender, receiver]),
    MAX_LABEL_LENGTH,
  );
  const nodeWidth = Math.max(...[...labels.values()].map((label) => label.length)) * CHARACTER_WIDTH + 14;
  const width = Math.max(Math.min(MAX_WIDTH, innerWidth - PAGE_MARGIN), 2 * nodeWidth + COLUMN_GAP);
  const { nodes, endpoints, rowCount } = computeLayout(
    verdicts,
    Math.floor((width + COLUMN_GAP) / (nodeWidth + COLUMN_GAP)),
  );
  for (const node of nodes) {
    node.x = 1 + nodeWidth / 2 + node.widthFraction * (width - nodeWidth - 2);
    node.y = (node.row + 0.5) * ROW_HEIGHT;
  }
  const edges = verdicts.map((verdict) => createEdge(verdict, ...endpoints.get(verdict), nodeWidth));
  const attributes = {
    viewBox: `0 0 ${width} ${rowCount * ROW_HEIGHT}`,
    role: "group",
    "aria-label": "Directed graph of the listed couplings",
  };
  const graph = createSvgElement(
    "svg.graph",
    attributes,
    edges,
    nodes.map((node) => createNode(node, labels.get(node.id), nodeWidth)),
  );
  graph.style.maxWidth = `${1.15 * width}px`;
  return { graph, edges };
}
