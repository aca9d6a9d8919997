// A page's complete state is in the URL fragment, "#/page?name=value", so that links can be shared.

// These show the present, and have no archived form.
const LIVE_PAGES = ["costs", "harms", "limits", "operations"];

export function parseRoute() {
  const [, page, query] = location.hash.match(/^#?\/?([^?]*)\??(.*)$/);
  const entries = [...new URLSearchParams(query)].filter(
    ([name, value]) => value !== "" && !(name === "sweep" && LIVE_PAGES.includes(page)),
  );
  return { page: page || "couplings", parameters: Object.fromEntries(entries) };
}

/** Return a query string with its "?", without the parameters that are null, undefined or empty. */
export function formatQuery(parameters) {
  const entries = Object.entries(parameters).filter(([, value]) => (value ?? "") !== "");
  return entries.length > 0 ? `?${new URLSearchParams(entries)}` : "";
}

/** The URL of a map's page inherits the selected sweep unless `parameters` overrides it. */
export function buildUrl(page, parameters = {}) {
  const sweep = LIVE_PAGES.includes(page) ? null : parseRoute().parameters.sweep;
  return `#/${page}${formatQuery({ sweep, ...parameters })}`;
}

export function openPage(page, parameters = {}) {
  const url = buildUrl(page, parameters);
  if (url === location.hash) reloadPage();
  else location.hash = url;
}

/** Open the first page of the list that `changes` select. */
export function updateParameters(changes) {
  const { page, parameters } = parseRoute();
  openPage(page, { ...parameters, page: null, ...changes });
}

/** Record a change that the page has already applied, without a new history entry. */
export function replaceParameters(changes) {
  const { page, parameters } = parseRoute();
  history.replaceState(history.state, "", buildUrl(page, { ...parameters, ...changes }));
}

/** Return 0 for a parameter that is absent or not a number. */
export const getIntegerParameter = (name) => Number.parseInt(parseRoute().parameters[name], 10) || 0;

export function reloadPage() {
  dispatchEvent(new HashChangeEvent("hashchange"));
}
