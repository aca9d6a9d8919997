// The form that asks for a credential.

import { createErrorMessage, createForm, createInputField } from "../components/elements.js";
import { createElement } from "../dom.js";
import { saveCredential } from "../session.js";

export function renderSignInPage(startSession, error = null) {
  function submitCredential({ credential }) {
    saveCredential(credential);
    return startSession();
  }
  return createForm(
    "card.sign-in",
    submitCredential,
    createElement("img", { src: "static/icon.svg", alt: "", width: 40 }),
    createElement("h1", {}, "Sign in"),
    createElement(
      "p.muted",
      {},
      "A reader credential shows the map. An operator credential also controls sweeps and the emergency stop.",
    ),
    createInputField("Credential", { name: "credential", type: "password", required: true, autofocus: true }),
    error && createErrorMessage(error),
    createElement("button.primary", {}, "Sign in"),
  );
}
