// Failures to load a page, with what the user can do about them.

import { getJson } from "../api.js";
import { createElement } from "../dom.js";
import { parseRoute, reloadPage } from "../routes.js";
import { session } from "../session.js";
import {
  createButton,
  createErrorMessage,
  createLink,
  createNotice,
  createPageHeading,
  createPeerLinks,
  joinNodes,
} from "./elements.js";
import { capitalizeText } from "../format.js";

const MAX_SUGGESTIONS = 5;

/** Return the names of `kind` that contain the longest tested prefix of `text`, unless one equals `text`. */
async function findSimilarNames(kind, text) {
  for (const fraction of [1, 0.75, 0.5, 0.25]) {
    const query = text.slice(0, Math.max(2, Math.floor(fraction * text.length))).toLowerCase();
    const { loops, resources } = await getJson("search", { query });
    const names = (kind === "resource" ? resources : loops)
      .map((entry) => (kind === "owner" ? entry.owner : entry.id))
      .filter((name) => name.toLowerCase().includes(query));
    if (names.some((name) => name.toLowerCase() === text.toLowerCase())) return [];
    if (names.length > 0) return [...new Set(names)].slice(0, MAX_SUGGESTIONS);
  }
  return [];
}

/** Explain an invalid parameter of the current page, with links to the page for similar names. */
async function loadCorrectionNotice(error) {
  const { page, parameters } = parseRoute();
  const kinds = {
    id: page,
    loop: "loop",
    sender: "loop",
    receiver: "loop",
    resource: "resource",
    owner: "owner",
  };
  const links = [];
  for (const [key, kind] of Object.entries(kinds)) {
    const names = parameters[key] ? await findSimilarNames(kind, parameters[key]).catch(() => []) : [];
    links.push(...names.map((name) => createLink(page, { ...parameters, [key]: name }, name)));
  }
  return createNotice(
    "warning",
    `${capitalizeText(error.message)}.`,
    links.length > 0 && [" Did you mean ", joinNodes(links, " or "), "?"],
  );
}

/** A rejection handler for a filtered list, which keeps the filters visible so that a typo can be corrected. */
export function handleFilterError(error) {
  if (error.isInvalidInput) return loadCorrectionNotice(error);
  throw error;
}

export function createOutageNotice(error) {
  return createNotice(
    "warning",
    error.status === 0
      ? "This node does not respond."
      : "This node cannot reach a majority of the cluster, so it cannot tell whether its map is current. Saved verdicts are safe, and the emergency stop still works.",
    " The page loads by itself when the node recovers.",
    session.peerUrls.length > 0 && [" Other nodes: ", createPeerLinks(), "."],
  );
}

export async function renderErrorPage(error) {
  if (error.isOutage) return [createPageHeading("The map is unavailable"), createOutageNotice(error)];
  if (error.status === 403) {
    return [
      createPageHeading("Not available to this owner"),
      createNotice("neutral", `${capitalizeText(error.message)}.`),
      createElement("p", {}, createLink("couplings", {}, "See the couplings of your loops")),
    ];
  }
  if (error.isInvalidInput) {
    const startLink = createLink("couplings", { sweep: null }, "current map");
    return [
      createPageHeading("Not found"),
      await loadCorrectionNotice(error),
      createElement(
        "p",
        {},
        "The link may be mistyped or cut off. Use the search, or start from the ",
        startLink,
        ".",
      ),
    ];
  }
  return [
    createPageHeading("Cannot show this page"),
    createErrorMessage(error),
    createElement("p", {}, createButton("Retry", reloadPage)),
  ];
}
