// Short, distinct labels for long ids.

// A segment ends after a separator or a number, or before a capital letter.
const SEGMENT_BOUNDARY = /(?<=[._:/-])|(?<=\d)(?=[A-Za-z])|(?<=[a-z])(?=[A-Z])/;

function omitCommonSegments(id, segmentCounts, maxLength) {
  const segments = id.split(SEGMENT_BOUNDARY);
  const countSegment = (index) => segmentCounts.get(segments[index]);
  const indexes = [...segments.keys()].sort((first, second) => countSegment(second) - countSegment(first));
  let label = id;
  for (const index of indexes.slice(0, -1)) {
    if (label.length <= maxLength) break;
    segments[index] = "…";
    label = segments.join("").replace(/[._:/-]?…+/g, "…");
  }
  return label;
}

/** Return a label by id, without the segments that most ids share. It exceeds `maxLength` only to be unique. */
export function shortenIds(ids, maxLength) {
  const segmentCounts = new Map();
  let ambiguousIds = [...new Set(ids)];
  for (const segment of ambiguousIds.flatMap((id) => id.split(SEGMENT_BOUNDARY))) {
    segmentCounts.set(segment, (segmentCounts.get(segment) ?? 0) + 1);
  }
  const labels = new Map();
  for (let length = maxLength; ambiguousIds.length > 0; length++) {
    for (const id of ambiguousIds) labels.set(id, omitCommonSegments(id, segmentCounts, length));
    const idsByLabel = Map.groupBy(labels.keys(), (id) => labels.get(id));
    ambiguousIds = [...idsByLabel.values()].filter((group) => group.length > 1).flat();
  }
  return labels;
}
