// The signed-in user. The credential is kept by the open tabs only, and is never sent as a cookie.

const STORAGE_KEY = "vantra.credential";

// Connects the tabs of this origin.
const channel = new BroadcastChannel("vantra.session");

/** Dispatches "rejected" when the node refuses the credential, and "shared" when another tab provides one. */
export const session = Object.assign(new EventTarget(), { identity: null, peerUrls: [], reasons: {} });

export const isOperator = () => session.identity?.role === "operator" && !session.identity.owner;

export const getCredential = () => sessionStorage.getItem(STORAGE_KEY);

export const saveCredential = (credential) => sessionStorage.setItem(STORAGE_KEY, credential.trim());

export const deleteCredential = () => sessionStorage.removeItem(STORAGE_KEY);

export const requestSharedCredential = () => channel.postMessage({ type: "request" });

/** Move a `#token=` credential from the address bar to storage. Return whether there was one. */
export function consumeFragmentCredential() {
  const credential = new URLSearchParams(location.hash.slice(1)).get("token");
  if (credential === null) return false;
  saveCredential(credential);
  history.replaceState(null, "", "#/couplings");
  return true;
}

/** The reload discards all loaded data. */
function clearSession() {
  session.identity = null;
  sessionStorage.clear();
  location.reload();
}

export function endSession() {
  channel.postMessage({ type: "sign_out" });
  clearSession();
}

channel.addEventListener("message", ({ data }) => {
  if (data.type === "sign_out") clearSession();
  if (data.type === "request" && session.identity) {
    channel.postMessage({ type: "response", credential: getCredential() });
  }
  if (data.type === "response" && !getCredential()) {
    saveCredential(data.credential);
    session.dispatchEvent(new Event("shared"));
  }
});
