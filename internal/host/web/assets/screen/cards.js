// A card for each display that this screen has, with its latest value and those before.

/** @import { HeldDisplay, ScreenPart, ScreenValue } from "../../types.js" */
import { byId, counted, el, setText, when } from "../dom.js";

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
  const element = el("article.card", el("div.caption-line", title, state), list);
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
    card.element.dataset.tenure = String((card.tenure = tenure));
    card.element.classList.remove("left");
    setText(card.title, label);
    setText(card.state, "");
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
    }, linger);
  }
}

/** @param {ScreenPart} part */
function partOf({ name, text, picture, type }) {
  if (!picture) return el("p", name && el("span.quiet", name), el("bdi", text));
  const letters = atob(picture);
  const content = new Uint8Array(letters.length).map((_, i) => letters.charCodeAt(i));
  return Object.assign(new Image(), { alt: name ?? "Picture", src: URL.createObjectURL(new Blob([content], { type })) });
}

/** @param {ScreenValue} value */
function itemOf({ seq, time, again, missed, parts }) {
  const remarks = [time ? when(time) : "Shown earlier", again && "may have been shown before", missed && `${counted(missed, "value")} before it ${missed > 1 ? "were" : "was"} not kept`];
  const item = el("li", el("div.parts", parts.map(partOf)), el("p.remarks", remarks.filter(Boolean).join(" · ")));
  item.dataset.seq = String(seq);
  item.classList.toggle("again", Boolean(again));
  item.classList.toggle("earlier", !time);
  item.classList.toggle("brief", parts.length < 3 && parts.every(({ text = "" }) => text.length <= longestBig));
  return item;
}

const cardOf = (/** @type {number} */ tenure) => [...cards.values()].find((card) => card.tenure === tenure);

// draw resolves once the values' pictures are ready to be painted.
/** @param {number} tenure @param {ScreenValue[]} values */
export async function draw(tenure, values) {
  const card = cardOf(tenure);
  if (!card) throw new Error("the display has left");
  items(card).filter((item) => Number(item.dataset.seq) >= values[0].seq).forEach(drop);
  const added = values.map(itemOf);
  added.forEach((item) => card.list.prepend(item));
  items(card).slice(kept).forEach(drop);
  card.list.scrollTop = 0;
  card.element.scrollIntoView({ block: "nearest" });
  const images = added.flatMap((item) => [...item.querySelectorAll("img")]);
  await Promise.all(images.map((image) => image.decode().catch(() => (image.alt = "The picture is damaged"))));
}

/** @param {number} tenure @param {ScreenValue} value */
export function drawEarlier(tenure, value) {
  const card = cardOf(tenure);
  if (card && !items(card).length) card.list.append(itemOf(value));
}
