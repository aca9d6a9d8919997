// Modal dialogs. They are outside the page, so they outlive navigation and the end of a session.

import { createElement, setChildren } from "../dom.js";

/** `createContent` receives a function that closes the dialog. */
export function openDialog(title, createContent) {
  const dialog = createElement("dialog", { "aria-label": title, onclose: () => dialog.remove() });
  setChildren(
    dialog,
    createElement("h2", {}, title),
    createContent(() => dialog.close()),
  );
  document.body.append(dialog);
  dialog.showModal();
}
