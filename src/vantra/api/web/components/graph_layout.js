// A deterministic grid layout for small directed graphs.

/** Assign columns breadth-first: a receiver is one column to the right of its sender. */
function assignColumns(rootId, neighbors) {
  const columns = new Map([[rootId, 0]]);
  for (const [id, column] of columns) {
    for (const [neighborId, direction] of neighbors.get(id)) {
      if (!columns.has(neighborId)) columns.set(neighborId, column + direction);
    }
  }
  const firstColumn = Math.min(...columns.values());
  const idsByColumn = [];
  for (const [id, column] of columns) (idsByColumn[column - firstColumn] ??= []).push(id);
  return idsByColumn;
}

/** Stack the connected components in the order of their first edge, each across the full width. */
export function computeLayout(edges) {
  const neighbors = new Map(
    edges.flatMap(({ sender, receiver }) => [
      [sender, []],
      [receiver, []],
    ]),
  );
  for (const { sender, receiver } of edges) {
    neighbors.get(sender).push([receiver, 1]);
    neighbors.get(receiver).push([sender, -1]);
  }
  const positions = new Map();
  let rowCount = 0;
  let columnCount = 0;
  for (const rootId of neighbors.keys()) {
    if (positions.has(rootId)) continue;
    const idsByColumn = assignColumns(rootId, neighbors);
    const componentRowCount = Math.max(...idsByColumn.map((ids) => ids.length));
    idsByColumn.forEach((ids, column) => {
      const firstRow = rowCount + (componentRowCount - ids.length) / 2;
      const widthFraction = column / (idsByColumn.length - 1);
      ids.forEach((id, index) => positions.set(id, { widthFraction, row: firstRow + index }));
    });
    rowCount += componentRowCount;
    columnCount = Math.max(columnCount, idsByColumn.length);
  }
  return { positions, rowCount, columnCount };
}
