// The signed-in user. The credential is stored per browser tab and is never sent as a cookie.

const STORAGE_KEY = "vantra.credential";

export const session = { identity: null };

export const isOperator = () => session.identity?.role === "operator";

export const getCredential = () => sessionStorage.getItem(STORAGE_KEY);

export const saveCredential = (credential) => sessionStorage.setItem(STORAGE_KEY, credential.trim());

export const deleteCredential = () => sessionStorage.removeItem(STORAGE_KEY);

/** Move a `#token=` credential from the address bar to storage. Return whether there was one. */
export function consumeFragmentCredential() {
  const credential = new URLSearchParams(location.hash.slice(1)).get("token");
  if (credential === null) return false;
  saveCredential(credential);
  history.replaceState(null, "", "#/couplings");
  return true;
}

/** The reload discards all loaded data and stops polling. */
export function endSession() {
  deleteCredential();
  location.reload();
}
