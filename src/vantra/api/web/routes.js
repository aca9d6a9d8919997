// A page's complete state is in the URL fragment, "#/page?name=value", so that links can be shared.

export function parseRoute() {
  const [, page, query] = location.hash.match(/^#?\/?([^?]*)\??(.*)$/);
  return { page: page || "couplings", parameters: Object.fromEntries(new URLSearchParams(query)) };
}

/** Return a query string with its "?", without the parameters that are null, undefined or empty. */
export function formatQuery(parameters) {
  const entries = Object.entries(parameters).filter(([, value]) => (value ?? "") !== "");
  return entries.length > 0 ? `?${new URLSearchParams(entries)}` : "";
}

/** The URL inherits the selected sweep unless `parameters` overrides it. */
export function buildUrl(page, parameters = {}) {
  return `#/${page}${formatQuery({ sweep: parseRoute().parameters.sweep, ...parameters })}`;
}

export function openPage(page, parameters = {}) {
  const url = buildUrl(page, parameters);
  if (url === location.hash) reloadPage();
  else location.hash = url;
}

export function updateParameters(changes) {
  const { page, parameters } = parseRoute();
  openPage(page, { ...parameters, ...changes });
}

export function reloadPage() {
  dispatchEvent(new HashChangeEvent("hashchange"));
}
