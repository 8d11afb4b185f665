// Finds a host that can serve the page, and moves to another when that one fails.

/** @import { Entrance, Now } from "../../types.js" */
import { body, call, SignedOut } from "../session.js";

// The others are asked too once the present host has been silent for this many milliseconds.
const headStart = 300;
const patience = 4000;
const slot = `hosts:${body}`;

// The host in use. ahead is how far, at least, its clock is ahead of this browser's. left aborts when the page moves on.
export let host = { origin: location.origin, ahead: 0, left: new AbortController() };

/** @type {Entrance[]} */
export let members = JSON.parse(localStorage.getItem(slot) ?? "[]");

// address is the one that follows a live host, if the Body has that.
export let address = "";

// identity is that of the Body that answers.
export let identity = body;

const domain = (/** @type {string} */ addr) => addr.slice(addr.indexOf("."));

// A relay's operator could pose as any name in its domain, so only a page that came through that relay sends its token there.
export const originsOf = (/** @type {Entrance} */ { addrs = [], relayed = [] }) =>
  [...addrs, ...relayed.filter((addr) => domain(addr) === domain(location.host))]
    .map((addr) => `https://${addr}`)
    .filter((url) => URL.canParse(url))
    .map((url) => new URL(url).origin);

// allOrigins begins with that of the host in use.
export const allOrigins = () => [...new Set([host.origin, location.origin, ...members.flatMap(originsOf)])];

/** @param {string} origin @returns {Promise<Now>} */
export const askAt = async (origin) => (await call(`${origin}/v1/page/now`, { patience })).json();

/** @param {number} milliseconds */
export const sleep = (milliseconds) => new Promise((resolve) => setTimeout(resolve, milliseconds));

// hurry ends the present rest, or the next, so that the page asks again at once.
export let hurry = () => {};

export const untilHurried = () => new Promise((resolve) => (hurry = () => resolve(null)));

// ask returns the first answer that has a majority behind it, or failing that any answer.
export async function ask() {
  /** @type {{origin: string, now: Now, ahead: number}[]} */
  const answers = [];
  const attempt = async (/** @type {string} */ origin) => {
    const now = await askAt(origin);
    const answer = { origin, now, ahead: now.clock - Date.now() };
    answers.push(answer);
    if (!now.moment.values) throw new Error("no majority");
    return answer;
  };
  const first = attempt(host.origin);
  const prompt = await Promise.race([first, sleep(headStart)]).catch(() => null);
  const others = prompt ? [] : allOrigins().slice(1);
  const { origin, now, ahead } = await Promise.any([first, ...others.map(attempt)]).catch((/** @type {AggregateError} */ failures) => {
    if (answers.length) return answers[0];
    throw failures.errors.find((error) => error instanceof SignedOut) ?? failures;
  });

  if (origin !== host.origin) {
    host.left.abort();
    host = { origin, ahead, left: new AbortController() };
  }
  host.ahead = ahead;
  address = now.moment.address ?? "";
  identity = now.body ?? identity;
  if (JSON.stringify(now.moment.hosts) !== JSON.stringify(members)) {
    members = now.moment.hosts;
    localStorage.setItem(slot, JSON.stringify(members));
  }
  return now;
}

/** @param {string} path */
export const callHost = (path, options = {}) => call(`${host.origin}/v1/page/${path}`, { ...options, signal: host.left.signal });

/** @param {{name: string}} tile */
export const pathOf = (tile) => `tiles/${encodeURIComponent(tile.name)}`;
