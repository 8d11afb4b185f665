// The faces that show a present value.

/** @import { FaceMaker } from "../../types.js" */
import { el, redraw, setText } from "../dom.js";
import { Refusal } from "../session.js";
import { callHost, pathOf } from "./reach.js";
import { spell } from "./words.js";

const longestBig = 10;

/** @type {FaceMaker} */
export function reading(tile) {
  const below = el("div.big");
  return {
    below,
    show(value) {
      redraw(below, [value.json, value.fields, Boolean(value.seq || value.unknown)], () => spell(tile, value));
      below.classList.toggle("long", below.textContent.length > longestBig);
      below.classList.toggle("lit", value.json === "true");
    },
  };
}

// Pictures come one at a time. A browser opens only six connections to a host, and a tap or a screen's call must find one free.
/** @type {Promise<unknown>} */
let lastPicture = Promise.resolve();

/** @param {{name: string}} tile */
function fetchPicture(tile) {
  const content = lastPicture.then(async () => (await callHost(`${pathOf(tile)}/picture`, { patience: 30000 })).blob());
  lastPicture = content.catch(() => {});
  return content;
}

/** @type {FaceMaker} */
export function picture(tile) {
  const [image, remark] = [Object.assign(new Image(), { alt: tile.label, hidden: true }), el("p.none", "No picture yet")];
  const say = (/** @type {string} */ text) => {
    setText(remark, text);
    image.hidden = Boolean(text);
  };
  image.onload = () => say("");
  image.onerror = () => say("The last picture is damaged");
  let [shown, loading] = [0, false];
  return {
    below: el("div.frame", image, remark),
    async show({ seq = 0, unknown }) {
      if (!seq && !shown) say(unknown ? "Not known" : "No picture yet");
      if (seq === shown || loading) return;
      loading = true;
      try {
        const content = await fetchPicture(tile);
        URL.revokeObjectURL(image.src);
        [image.src, shown] = [URL.createObjectURL(content), seq];
      } catch (error) {
        const final = error instanceof Refusal && !error.passing;
        if (final) shown = seq;
        say(final ? error.message : "The newest picture has not arrived");
      }
      loading = false;
    },
    close: () => URL.revokeObjectURL(image.src),
  };
}
