// A card for each display that this screen has, with its latest value and those before.

/** @import { HeldDisplay, ScreenPart, ScreenValue } from "../../types.js" */
import { byId, counted, el, setText, timeOf } from "../dom.js";
import { fit } from "./fit.js";

// A card keeps more values than come at once.
const kept = 20;
// The card of a display that has left can be read for this many milliseconds more.
const linger = 60000;
const longestBig = 48;

/** @typedef {{element: HTMLElement, title: HTMLElement, state: HTMLElement, list: HTMLElement, tenure: number, removal?: number}} Card */

/** @type {Map<string, Card>} */
const cards = new Map();

export const say = (/** @type {string} */ text) => setText(byId("screen-state"), text);

const items = (/** @type {Card} */ { list }) => /** @type {HTMLElement[]} */ ([...list.children]);

/** @param {HTMLElement} item */
function drop(item) {
  item.querySelectorAll("img").forEach((image) => URL.revokeObjectURL(image.src));
  item.remove();
}

/** @param {string} name @returns {Card} */
function newCard(name) {
  const [title, state, list] = [el("h3"), el("span.quiet"), el("ol")];
  const element = el("article.card", el("div.caption-line", title, state, el("span.quiet.rest")), list);
  [element.dataset.display, list.ariaLive] = [name, "polite"];
  byId("screen-cards").append(element);
  const card = { element, title, state, list, tenure: 0 };
  cards.set(name, card);
  return card;
}

// hold makes these the displays that are current here, and dims the rest.
/** @param {HeldDisplay[]} held */
export function hold(held) {
  for (const { name, label, tenure, after } of held) {
    const card = cards.get(name) ?? newCard(name);
    if (Number(items(card)[0]?.dataset.seq) < after) items(card).forEach(drop); // Another screen has shown later ones.
    clearTimeout(card.removal);
    if (card.tenure !== tenure) setText(card.state, "");
    card.element.dataset.tenure = String((card.tenure = tenure));
    card.element.classList.remove("left");
    setText(card.title, label);
  }
  for (const [name, card] of cards) {
    if (!card.tenure || held.some((display) => display.name === name)) continue;
    card.tenure = 0;
    card.element.classList.add("left");
    setText(card.state, "Not on this screen now");
    card.removal = setTimeout(() => {
      items(card).forEach(drop);
      card.element.remove();
      cards.delete(name);
      fit();
    }, linger);
  }
  fit();
}

// A picture is decoded so many letters at a time, so that a slow tablet still calls its host meanwhile.
const slice = 1 << 18;

/** @param {string} text */
async function fromBase64(text) {
  const pieces = [];
  for (let at = 0; at < text.length; at += slice) {
    if (at) await new Promise((resolve) => setTimeout(resolve));
    const letters = atob(text.slice(at, at + slice));
    const bytes = new Uint8Array(letters.length);
    for (let i = 0; i < bytes.length; i++) bytes[i] = letters.charCodeAt(i);
    pieces.push(bytes);
  }
  return pieces;
}

// partOf resolves once a picture is ready to be painted.
/** @param {ScreenPart} part */
async function partOf({ name, text = "", is_time: isTime, picture, type }) {
  if (!picture) return el("p", name && el("span.quiet", name), el("bdi", isTime ? timeOf(text) : text));
  const image = Object.assign(new Image(), { alt: name ?? "Picture", src: URL.createObjectURL(new Blob(await fromBase64(picture), { type })) });
  await image.decode().catch(() => (image.alt = "The picture is damaged"));
  return image;
}

/** @param {ScreenValue} value @param {boolean} earlier */
async function itemOf({ seq, time, again, missed, parts }, earlier) {
  const remarks = [time && timeOf(time), earlier && (time ? "shown earlier" : "Shown earlier"), again && "may have been shown before", missed && `${counted(missed, "value")} before it ${missed > 1 ? "were" : "was"} not kept`];
  const item = el("li", el("div.parts", await Promise.all(parts.map(partOf))), el("p.remarks", remarks.filter(Boolean).flatMap((remark) => [" · ", remark]).slice(1)));
  Object.assign(item.dataset, { seq, missed: missed ?? 0, came: performance.now() });
  item.classList.toggle("again", Boolean(again));
  item.classList.toggle("earlier", earlier);
  item.classList.toggle("brief", parts.length < 3 && parts.every(({ text = "" }) => text.length <= longestBig));
  return item;
}

const cardOf = (/** @type {number} */ tenure) => [...cards.values()].find((card) => card.tenure === tenure);

// draw resolves once the latest of the values is in sight at the next frame.
/** @param {number} tenure @param {ScreenValue[]} values */
export async function draw(tenure, values) {
  const added = await Promise.all(values.map((value) => itemOf(value, false)));
  const card = cardOf(tenure);
  if (!card) {
    added.forEach(drop);
    throw new Error("the display has left");
  }
  items(card).filter((item) => Number(item.dataset.seq) >= values[0].seq).forEach(drop);
  added.forEach((item) => card.list.prepend(item));
  const sum = (/** @type {HTMLElement[]} */ list, /** @type {string} */ name) => list.reduce((total, item) => total + Number(item.dataset[name] ?? 0), 0);
  // What is pushed off the list so soon may never have been in sight, so the latest item takes up its counts.
  const [latest, ...others] = items(card);
  const hurried = others.slice(kept - 1).filter((item) => performance.now() - Number(item.dataset.came) < linger);
  latest.dataset.missed = String(sum([latest, ...hurried], "missed"));
  latest.dataset.unlisted = String(hurried.length + sum(hurried, "unlisted"));
  others.slice(kept - 1).forEach(drop);
  const [missed, unlisted] = [sum(items(card), "missed"), sum(items(card), "unlisted")];
  setText(card.state, [missed && `${counted(missed, "earlier value")} not kept`, unlisted && `${counted(unlisted, "earlier value")} not listed`].filter(Boolean).join(" · "));
  card.list.scrollTop = 0;
  fit();
  card.element.scrollIntoView({ block: "nearest" });
}

/** @param {number} tenure @param {ScreenValue} value */
export async function drawEarlier(tenure, value) {
  const [item, card] = [await itemOf(value, true), cardOf(tenure)];
  if (!card || items(card).length) return drop(item);
  card.list.append(item);
  fit();
}
