// Makes room for the latest value of every card, and says what is left out of sight.

import { byId, setText } from "../dom.js";

// The greatest height of a picture, from the roomiest choice to the tightest. Earlier values get a list only with the first two.
const pictureHeights = ["28dvh", "20dvh", "14dvh", "9dvh"];
const [listed, listHeight] = [2, 90];

const cards = () => byId("screen-cards");

const overflows = () => cards().scrollHeight > cards().clientHeight + 1;

const lists = () => [...cards().querySelectorAll("ol")];

/** @param {number} level */
function fitsAt(level) {
  cards().style.setProperty("--picture", pictureHeights[level]);
  const latest = lists().map((list) => list.firstElementChild?.getBoundingClientRect().height);
  lists().forEach((list, i) => (list.style.maxHeight = latest[i] ? `${Math.ceil(latest[i]) + (level < listed ? listHeight : 0)}px` : ""));
  return !overflows();
}

export function fit() {
  if (!pictureHeights.some((_, level) => fitsAt(level))) fitsAt(listed); // Cards that scroll anyway gain nothing by the smallest pictures.
  tellRest();
}

// outside counts the elements that are not wholly in the box that scrolls them.
/** @param {Element} box */
function outside(box) {
  const { top, bottom } = box.getBoundingClientRect();
  return [...box.children].map((child) => child.getBoundingClientRect()).filter((child) => child.top < top - 1 || child.bottom > bottom + 1).length;
}

function tellRest() {
  for (const list of lists()) {
    const [rest, note] = [outside(list), list.parentElement?.querySelector(".rest")];
    if (note) setText(note, rest ? `${rest} more` : "");
  }
  setText(byId("screen-rest"), overflows() ? "Scroll for the rest." : "");
}

cards().addEventListener("scroll", tellRest, true);
// The cards' width changes with the window, and when a sheet takes them in.
let width = 0;
new ResizeObserver(([{ contentRect }]) => {
  if (width !== contentRect.width) requestAnimationFrame(fit);
  width = contentRect.width;
}).observe(cards());
addEventListener("resize", fit);
