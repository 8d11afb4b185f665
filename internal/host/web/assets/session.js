// Keeps the token and talks to the host. The token travels only in a header that this code sets.
// There is no cookie, so another site's request carries no authority.

import { notice } from "./dock.js";
import { button, byId, el, setText } from "./dom.js";

export const body = new URLSearchParams(location.search).get("body") ?? localStorage.getItem("body") ?? "";
const slot = `token:${body}`;
const handOver = "continue";
// These slots have the pass by which this browser last signed in, and why a later link failed, until someone has answered that.
const [passSlot, failureSlot] = [`pass:${body}`, `failed-link:${body}`];
const pastedSlot = "pasted-link";

// Refusal is a failure that is sure to have had no effect.
export class Refusal extends Error {
  status = 0;

  // passing says that another try may fare better.
  get passing() {
    return this.status === 429 || this.status === 503;
  }
}

// Unsure is a failure that the host has explained, and that may have had an effect.
export class Unsure extends Error {}

export class SignedOut extends Refusal {}

// A tap that its host has not begun on within this many milliseconds is void, so that it cannot undo a later one.
export const tapLife = 10000;

// ahead is how far, at least, the host's clock is ahead of this browser's, in milliseconds.
let ahead = 0;

// deadlineIn gives a moment by the host's clock, after which it must not begin on a request.
export const deadlineIn = (milliseconds) => Date.now() + ahead + milliseconds;

/** @param {string} path @param {RequestInit & {token?: string | null, patience?: number, deadline?: number}} options */
export async function call(path, { token = localStorage.getItem(slot), patience = 8000, deadline, ...options } = {}) {
  if (!token) throw new SignedOut("This browser is not signed in.");
  const response = await fetch(path, {
    ...options,
    headers: { ...options.headers, Authorization: `Bearer ${token}`, ...(deadline !== undefined && { "Bodyline-Deadline": String(deadline) }) },
    credentials: "omit",
    signal: options.signal ? AbortSignal.any([options.signal, AbortSignal.timeout(patience)]) : AbortSignal.timeout(patience),
  });
  if (response.headers.has("Bodyline-Clock")) ahead = Number(response.headers.get("Bodyline-Clock")) - Date.now();
  if (response.status === 401) throw new SignedOut("This browser's sign-in has ended.");
  if (response.ok) return response;
  const { error } = await response.json();
  throw error.unsure ? new Unsure(error.reason) : Object.assign(new Refusal(error.reason), { status: response.status });
}

// This has what the family's view last showed, for a reload during an outage. Only the same sign-in gets it back.
const sightSlot = `sight:${body}`;

// signedInAs is the token that this tab began with. Another tab may have replaced it since.
let signedInAs = null;

export const keepSight = (sight) => signedInAs === localStorage.getItem(slot) && localStorage.setItem(sightSlot, JSON.stringify(sight));

export const keptSight = () => JSON.parse(localStorage.getItem(sightSlot) ?? "null");

function keep(token) {
  localStorage.removeItem(sightSlot);
  localStorage.setItem(slot, token);
  localStorage.setItem("body", body);
}

// signIn trades the link's pass for a token, if the address has one.
export async function signIn() {
  // These are the newest things that the page uses. Without them each request would fail, as if no host answered.
  if (!AbortSignal.any || !URL.canParse) {
    notice("This browser is too old for the page, which needs Chrome 120, Safari 17.4, Firefox 124 or later.");
    return new Promise(() => {}); // This page is over.
  }
  // A link that is pasted into this tab changes only the fragment, which loads nothing.
  addEventListener("hashchange", () => location.reload());
  const pass = location.hash.slice(1);
  if (pass) history.replaceState(null, "", location.pathname + location.search);
  await (pass === handOver ? takeOver() : follow(pass));
  signedInAs = localStorage.getItem(slot);
  // Somebody else may sign in from another tab, and must not find this one's tiles.
  addEventListener("storage", ({ key, newValue }) => key === slot && newValue && location.reload());
}

// A link that is opened twice leaves the first sign-in alone, and a new link replaces it.
async function follow(pass) {
  const old = localStorage.getItem(slot);
  const failure = pass && !(old && pass === localStorage.getItem(passSlot)) ? await trade(pass, old) : "";
  if (failure && !old) throw new SignedOut(failure);
  if (failure) localStorage.setItem(failureSlot, failure);
  await askAboutFailedLink();
}

// trade returns why it has not signed the browser in, or nothing.
async function trade(pass, old) {
  const pasted = sessionStorage.getItem(pastedSlot);
  sessionStorage.removeItem(pastedSlot);
  try {
    const response = await call("/v1/page/login", { method: "POST", token: pass, patience: 20000 });
    const login = await response.json();
    if (login.name === "visitor" && (await accepted(old)) && !(await isOwners(login.token))) return "Too few hosts are running to save a new sign-in.";
    keep(login.token);
    localStorage.setItem(passSlot, pass);
    localStorage.removeItem(failureSlot);
    if (old) end(old);
    return "";
  } catch (error) {
    if (!(error instanceof SignedOut)) return error instanceof Refusal ? `That did not work: ${error.message}.` : "The host did not answer.";
    if (!pasted?.endsWith(`#${pass}`)) return "That link has been used, or has expired.";
    location.assign(pasted);
    return new Promise(() => {}); // This page is over.
  }
}

// pasteLink tries a link here first, since a page on the home screen has sign-ins of its own. But only the host that made it knows it.
export function pasteLink(text) {
  const link = new URL(text);
  if (link.protocol === "https:" && link.origin !== location.origin) sessionStorage.setItem(pastedSlot, link.href);
  location.assign(`/${link.search}${link.hash}`);
}

// askAboutFailedLink shows nothing else meanwhile, since the link may have been meant to take rights away.
async function askAboutFailedLink() {
  const failure = localStorage.getItem(failureSlot);
  if (failure && localStorage.getItem(slot)) {
    const card = Object.assign(el("section.card"), { id: "failed-link" });
    const keeps = await new Promise((resolve) => {
      card.append(
        el("h2", "That link did not sign this browser in"),
        el("p", `${failure} The browser still has its earlier sign-in, which may allow more than the link would have.`),
        el("p.submit", button("Sign out", () => resolve(false)), button("Keep the earlier sign-in", () => resolve(true))),
      );
      byId("signed-out").before(card);
    });
    card.remove();
    if (!keeps) void signOut();
  }
  localStorage.removeItem(failureSlot);
}

let visiting = true;

// stay trades a visitor's pass, which a host gives while it can save nothing, for the token that the link was for.
export async function stay() {
  if (!visiting) return;
  try {
    keep((await (await call("/v1/page/login", { method: "POST" })).json()).token);
  } catch (error) {
    visiting = !(error instanceof SignedOut); // This was no visitor's pass.
  }
}

const succeeds = (request) => request.then(() => true, () => false);
const pulseFor = (token) => call(`/v1/page/pulse?body=${encodeURIComponent(body)}`, { token });
const accepted = (token) => succeeds(call(`/v1/page/tiles?body=${encodeURIComponent(body)}`, { token }));
export const mayVouch = (response) => response.headers.get("Bodyline-May-Vouch") === "true";
const isOwners = (token) => pulseFor(token).then(mayVouch);
const end = (token, origins = [location.origin]) => succeeds(Promise.any(origins.map((origin) => call(`${origin}/v1/page/logout`, { method: "POST", token }))));

export function showSignedOut(reason) {
  localStorage.removeItem(sightSlot);
  document.querySelectorAll("dialog").forEach((sheet) => sheet.close());
  byId("signed-out").hidden = false;
  setText(byId("why-signed-out"), reason);
}

// signOut forgets the token here in any case, and says if the Body has not revoked it too. It asks at all the origins, since any may be down.
/** @param {string[]} [origins] */
export async function signOut(origins) {
  const token = localStorage.getItem(slot);
  localStorage.removeItem(slot);
  showSignedOut("You have signed out.");
  if (!(await end(token, origins))) showSignedOut("This browser has forgotten its token, but the Body could not revoke it. `bodyline token list` shows it.");
}

// continueAt opens another member's page, and hands it the token without putting that in an address.
// It takes the present identity of the Body, which after a recovery is not the one that this browser signed in to.
export function continueAt(addr, identity, path = location.pathname) {
  const origin = new URL(`https://${addr}`).origin;
  const tab = open(`${origin}${path}?body=${encodeURIComponent(identity)}#${handOver}`);
  addEventListener("message", (message) => {
    if (message.source === tab && message.origin === origin) tab?.postMessage(localStorage.getItem(slot), origin);
  });
}

// takeOver keeps only a token that this host accepts, so a stranger's tab cannot sign anyone out.
async function takeOver() {
  if (!opener) return;
  const token = await new Promise((resolve) => {
    addEventListener("message", (message) => message.source === opener && resolve(message.data));
    opener.postMessage(handOver, "*");
    setTimeout(resolve, 5000, null);
  });
  if (await accepted(token)) keep(token);
}
