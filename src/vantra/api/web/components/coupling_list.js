// The ranked list of couplings beside their graph.

import {
  classifyCoupling,
  classifyEffect,
  createAge,
  describeEffect,
  formatEffectSize,
  listCaveats,
  sortEffects,
} from "../descriptions.js";
import { createElement } from "../dom.js";
import { formatPlural } from "../format.js";
import { buildUrl } from "../routes.js";
import {
  createBadge,
  createCard,
  createLink,
  createLoopLink,
  createResourceLinks,
  joinNodes,
} from "./elements.js";
import { createGraph } from "./graph.js";

export function createEffectBadge(effect) {
  const { label, severity } = classifyEffect(effect);
  return createBadge(label, severity);
}

export function createVerdictBadges(verdict) {
  return [
    verdict.coupled && createEffectBadge(sortEffects(verdict)[0]),
    listCaveats(verdict).map((text) => createBadge(text, "warning")),
  ];
}

/** Show the worst effect on each channel, and the others on request. */
export function createEffectList(verdict) {
  const effects = sortEffects(verdict);
  const isWorst = (effect) =>
    effect === effects.find(({ channel, moment }) => channel === effect.channel && moment === effect.moment);
  const createItem = (effect) => {
    const { label, severity } = classifyEffect(effect);
    const hasOwnLabel = label !== classifyEffect(effects[0]).label;
    return createElement(
      `li.${severity}`,
      {},
      describeEffect(verdict, effect),
      hasOwnLabel && [" ", createEffectBadge(effect)],
    );
  };
  const otherItems = effects.filter((effect) => !isWorst(effect)).map(createItem);
  return [
    createElement("ul.effects", {}, effects.filter(isWorst).map(createItem)),
    otherItems.length > 0 &&
      createElement(
        "details",
        {},
        createElement(
          "summary.muted.small",
          {},
          `${formatPlural(otherItems.length, "more effect")} of other pushes`,
        ),
        createElement("ul.effects", {}, otherItems),
      ),
  ];
}

function createCouplingItem(verdict, rank) {
  const { sender, receiver } = verdict;
  const resources = [...new Set(verdict.effects.flatMap((effect) => effect.resources))];
  const owners = [...new Set([verdict.sender_owner, verdict.receiver_owner])].filter(Boolean);
  const details = [
    createElement(
      "a",
      { href: buildUrl("pair", { sender, receiver }), "aria-label": `Evidence for ${sender} to ${receiver}` },
      "Evidence",
    ),
    resources.length > 0 && ["via ", createResourceLinks(resources)],
    verdict.otherEffectCount > 0 &&
      `${formatPlural(verdict.otherEffectCount, "more effect")} through other resources`,
    owners.length > 0 && [
      "owned by ",
      joinNodes(owners.map((owner) => createLink("couplings", { owner }, owner))),
    ],
    ["measured ", createAge(verdict.decided_at)],
  ];
  return createElement(
    "li.coupling",
    {},
    createElement("span.muted", {}, rank),
    createElement(
      "div",
      {},
      createElement(
        "div.coupling-title",
        {},
        createElement("h3", {}, createLoopLink(sender), " → ", createLoopLink(receiver)),
        createVerdictBadges(verdict),
        createElement(
          `strong.effect.${classifyCoupling(verdict).severity}`,
          {},
          formatEffectSize(sortEffects(verdict)[0]),
        ),
      ),
      createEffectList(verdict),
      createElement("p.muted.small", {}, joinNodes(details, " · ")),
    ),
  );
}

/** `offset` is the number of couplings that rank above `verdicts`. */
export function createCouplingSelection(verdicts, offset) {
  const items = verdicts.map((verdict, index) => createCouplingItem(verdict, offset + index + 1));
  const { graph, edges } = createGraph(verdicts);
  items.forEach((item, index) => {
    const elements = [item, edges[index]];
    const setHighlight = (isActive) =>
      elements.forEach((element) => element.classList.toggle("highlighted", isActive));
    for (const element of elements) {
      for (const type of ["pointerenter", "focusin"])
        element.addEventListener(type, () => setHighlight(true));
      for (const type of ["pointerleave", "focusout"])
        element.addEventListener(type, () => setHighlight(false));
    }
  });
  const caption =
    "Arrows point from sender to receiver. Solid: against the goal. Dotted: no goal. Dashed: toward the goal.";
  return createElement(
    "div.selection",
    {},
    createCard("Ranked couplings", createElement("ol.couplings", { start: offset + 1 }, items)),
    createCard(
      "Graph",
      createElement("p.muted.small", {}, caption),
      createElement("div.scrollable", {}, graph),
    ),
  );
}
