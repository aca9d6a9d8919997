// A deterministic grid layout for small directed graphs.
// Every edge joins adjacent columns, so none passes behind a node.

/** Assign columns breadth-first, from 0: a receiver is one column to the right of its sender. */
function assignColumns(rootId, edges) {
  const columns = new Map([[rootId, 0]]);
  for (const [id, column] of columns) {
    for (const { sender, receiver } of edges) {
      if (sender === id && !columns.has(receiver)) columns.set(receiver, column + 1);
      if (receiver === id && !columns.has(sender)) columns.set(sender, column - 1);
    }
  }
  const firstColumn = Math.min(...columns.values());
  return new Map([...columns].map(([id, column]) => [id, column - firstColumn]));
}

/**
 * Stack the connected components in the order of their first edge, each across the full width.
 * A component that cannot be layered in `maxColumnCount` columns has its senders on the left and its
 * receivers on the right, so a loop may appear twice. `endpoints` has the two nodes of each edge.
 */
export function computeLayout(edges, maxColumnCount) {
  const endpoints = new Map();
  const nodes = [];
  let rowCount = 0;
  for (const rootEdge of edges) {
    if (endpoints.has(rootEdge)) continue;
    const columns = assignColumns(rootEdge.sender, edges);
    // In breadth-first order, which keeps neighbors in nearby rows.
    const componentEdges = [...columns.keys()].flatMap((id) => edges.filter(({ sender }) => sender === id));
    const isLayered =
      Math.max(...columns.values()) < maxColumnCount &&
      componentEdges.every(
        ({ sender, receiver }) => Math.abs(columns.get(sender) - columns.get(receiver)) === 1,
      );
    const nodesByColumn = [];
    const addNode = (id, column) => {
      const columnNodes = (nodesByColumn[column] ??= new Map());
      if (!columnNodes.has(id)) columnNodes.set(id, { id, row: columnNodes.size });
      return columnNodes.get(id);
    };
    for (const edge of componentEdges) {
      endpoints.set(
        edge,
        [edge.sender, edge.receiver].map((id, side) => addNode(id, isLayered ? columns.get(id) : side)),
      );
    }
    const componentRowCount = Math.max(...nodesByColumn.map((columnNodes) => columnNodes.size));
    nodesByColumn.forEach((columnNodes, column) => {
      for (const node of columnNodes.values()) {
        node.row += rowCount + (componentRowCount - columnNodes.size) / 2;
        node.widthFraction = column / (nodesByColumn.length - 1);
        nodes.push(node);
      }
    });
    rowCount += componentRowCount;
  }
  return { nodes, endpoints, rowCount };
}
