// Builds the page from elements and text nodes. Nothing here, or anywhere, parses markup.

export const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

export const fieldById = (id) => /** @type {HTMLInputElement} */ (byId(id));

/** @returns {HTMLInputElement} */
export const input = (properties) => Object.assign(el("input"), properties);

// el("p.quiet", "text", child) makes an element with classes. Empty children are left out.
/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag | `${Tag}.${string}`} description
 */
export function el(description, ...children) {
  const [tag, ...classes] = description.split(".");
  const element = document.createElement(/** @type {Tag} */ (tag));
  element.classList.add(...classes);
  element.append(...children.flat().filter(Boolean));
  return element;
}

export function button(label, action) {
  return Object.assign(el("button.plain", label), { type: "button", onclick: action });
}

export function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

const drawn = new WeakMap();

// A time is worded without its date only on its own day.
let today = new Date().toDateString();
setInterval(() => {
  if (today === (today = new Date().toDateString())) return;
  for (const time of document.querySelectorAll("time[datetime]")) setText(time, when(time.getAttribute("datetime") ?? ""));
}, 1000);

// timeOf is an element with a time, whose words stay true while it is in the page.
/** @param {number | string} time */
export const timeOf = (time) => Object.assign(el("time", when(time)), { dateTime: new Date(time).toISOString() });

// redraw replaces an element's children only if the facts behind them have changed, so that
// selection and focus survive a pulse.
export function redraw(element, facts, build) {
  const key = JSON.stringify([facts, today]);
  if (drawn.get(element) === key) return;
  drawn.set(element, key);
  element.replaceChildren(...build().filter(Boolean));
}

// arrange gives an element these children, and never moves the one that has the focus, which would lose it.
export function arrange(element, children) {
  for (const child of [...element.children]) if (!children.includes(child)) child.remove();
  children.forEach((child, i) => {
    if (child.contains(document.activeElement)) while (element.children[i] !== child) element.children[i].remove();
    else if (element.children[i] !== child) element.insertBefore(child, element.children[i] ?? null);
  });
}

export async function whileHidden() {
  while (document.hidden) await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
}

// Neighbours in this order are far apart on the wheel, and none is the red that marks trouble.
const hues = [215, 38, 150, 290, 185, 325, 80, 255];

// tint gives an element the colour of a member.
export function tint(element, members, name) {
  const place = members.findIndex((member) => member.name === name);
  if (place >= 0 || name.startsWith("screen:")) element.style.setProperty("--hue", hues.at(place % hues.length));
  return element;
}

const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumFractionDigits: 1 });

export const compact = (n) => compactFormat.format(n);

export const counted = (n, one, many = one + "s") => `${n.toLocaleString("en")} ${n === 1 ? one : many}`;

/** @type {[number, string][]} */
const periods = [[1, "s"], [60, "min"], [3600, "h"]];

export function perSecond(rate) {
  const [seconds, unit] = periods.find(([seconds]) => rate * seconds >= 0.95) ?? [86400, "day"];
  const n = rate * seconds;
  return `${compact(n < 10 ? n : Math.round(n))}/${unit}`;
}

export function bytes(n) {
  const power = Math.min(3, Math.floor(Math.log2(Math.max(n, 1)) / 10));
  return `${+(n / 1024 ** power).toFixed(1)} ${["bytes", "KiB", "MiB", "GiB"][power]}`;
}

const clockFormat = new Intl.DateTimeFormat(undefined, { timeStyle: "medium" });
const dayFormat = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });

export function when(time) {
  const date = new Date(time);
  return (date.toDateString() === new Date().toDateString() ? clockFormat : dayFormat).format(date);
}

/** @param {string[]} names @param {Intl.ListFormatType} type */
export const series = (names, type = "conjunction") => new Intl.ListFormat("en", { type }).format(names);
