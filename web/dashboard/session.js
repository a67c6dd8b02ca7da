// The admin token of this tab, and the requests that carry it.

const TOKEN_KEY = "token";
const INVALID_CHARACTER = /[^!-~]/u;

export function getToken() {
  const token = sessionStorage.getItem(TOKEN_KEY);
  return token && !INVALID_CHARACTER.test(token) ? token : null;
}

/** Drops the spaces and invisible characters that copying adds. Throws for any other that no token has. */
export function storeToken(text) {
  const token = text.replace(/[\s\p{Cf}]/gu, "");
  const match = INVALID_CHARACTER.exec(token);
  if (match) throw new Error(`Character ${match.index + 1} of the token, "${match[0]}", is not part of any token.`);
  sessionStorage.setItem(TOKEN_KEY, token);
}

export const removeToken = () => sessionStorage.removeItem(TOKEN_KEY);

/** By this machine's clock, which matters only while no coordinator answers. */
export function hasTokenExpired() {
  try {
    const claims = JSON.parse(atob(getToken().split(".")[1].replaceAll("-", "+").replaceAll("_", "/")));
    return claims.exp * 1000 <= Date.now();
  } catch {
    return false;
  }
}

/** Throws an Error, which has the HTTP `status` if the server answered. */
export async function callApi(path, { method = "GET", body: request, timeoutMs = 5000 } = {}) {
  const token = getToken();
  let response, body;
  try {
    response = await fetch(`v1/${path}`, {
      method,
      body: JSON.stringify(request),
      headers: token ? { Authorization: `Bearer ${token}` } : {},
      signal: AbortSignal.timeout(timeoutMs),
    });
    body = await response.json();
  } catch (cause) {
    throw new Error("this coordinator does not answer", { cause });
  }
  if (!response.ok) throw Object.assign(new Error(body.error), { status: response.status });
  return body;
}
