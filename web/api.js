// Requests to the controller that served the page.

const REQUEST_TIMEOUT_MS = 10000;
const TOKEN_KEY = "spindown-token";

export class TokenError extends Error {}

export const hasToken = () => sessionStorage.getItem(TOKEN_KEY) !== null;

// Removes the quotes and spaces that come with a token that was copied from a document.
export function storeToken(text) {
  const token = text.replace(/^[\s\p{QMark}]+|[\s\p{QMark}]+$/gu, "");
  sessionStorage.setItem(TOKEN_KEY, token);
}

function rejectToken() {
  sessionStorage.removeItem(TOKEN_KEY);
  throw new TokenError("This token is not valid. Enter the contents of the file read-only.token.");
}

// Throws unless the request succeeds.
export async function sendRequest(path) {
  const token = sessionStorage.getItem(TOKEN_KEY) ?? "";
  if (!/^[ -~]{1,4096}$/.test(token)) rejectToken();
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${token}` },
    redirect: "manual",
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  }).catch((cause) => {
    const isTimeout = cause.name === "TimeoutError";
    throw new Error(`the controller ${isTimeout ? "or etcd " : ""}does not answer`, { cause });
  });
  if (response.type === "opaqueredirect") throw new Error("another controller is the leader");
  if (response.status === 401) rejectToken();
  if (!response.ok) throw new Error((await response.json()).error.message);
  return response;
}

export const fetchJson = async (path) => (await sendRequest(path)).json();
