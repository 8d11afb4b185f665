// One tile: its label, its face, and what became of its last tap.

/** @import { FaceMaker, Tile, Value } from "../../types.js" */
import { complain, forgive } from "../dock.js";
import { button, el, setText } from "../dom.js";
import { showWhy } from "../why.js";
import { chart } from "./chart.js";
import { buttons, entry, slider, toggle } from "./controls.js";
import { callHost, hurry, pathOf } from "./reach.js";
import { picture, reading } from "./readings.js";
import { tap } from "./taps.js";
import { inWords, moment } from "./words.js";

/** @type {Record<Tile["as"], FaceMaker>} */
const faces = { switch: toggle, slider, buttons, field: entry, time: entry, reading, picture, chart };
const savedFor = 2500;

/** @param {Tile} tile */
const fullName = ({ label, room }) => (room ? `${label} (${room})` : label);

/** @param {Tile} tile */
function whyButton(tile) {
  const open = () => showWhy(fullName(tile), async (query) => (await callHost(`${pathOf(tile)}/why?${query}`)).json());
  return Object.assign(button("Why?", open), { className: "ask", ariaLabel: `Why? ${fullName(tile)}` });
}

export class TileView {
  /** @type {Value} */
  #value = {};
  // wish is the last tap. It shows in place of the value until the page has asked again after it was saved.
  /** @type {{json: string, savedAt?: number} | null} */
  #wish = null;
  #savedAt = -Infinity;
  #note = el("output");
  #face;

  /** @param {Tile} tile @param {boolean} maySend @param {boolean} seesAll */
  constructor(tile, maySend, seesAll) {
    const as = tile.set && (!maySend || tile.locked) ? "reading" : tile.as;
    this.tile = tile;
    this.#face = faces[as](tile, (json) => this.#send(json).finally(() => hurry()));
    this.element = el(`article.card.as-${as}`, el("div.top", el("h3", tile.label), this.#face.beside), this.#face.below, this.#note);
    this.element.dataset.tile = tile.name;
    this.element.classList.toggle("narrow", as === "switch" || as === "reading" || tile.choices?.length === 1);
    if (as === "switch") this.element.style.setProperty("--letters", String(Math.max(...["true", "false"].map((json) => inWords(tile, json).length))));
    if (tile.traced && (seesAll || tile.why)) this.element.append(whyButton(tile));
  }

  /** @param {Value} value @param {number} asked when the page asked for it, by performance.now */
  update(value, asked) {
    this.#value = value;
    // What shows another component than it sets, such as a lamp's own report, gets a moment to follow.
    const follows = this.tile.from !== this.tile.set && value.json !== this.#wish?.json;
    if (asked > (this.#wish?.savedAt ?? Infinity) + (follows ? savedFor : 0)) this.#wish = null;
    this.#draw();
  }

  close() {
    this.#face.close?.();
  }

  #draw() {
    const { stopped, stuck, read_at: readAt } = this.#value;
    const sending = this.#wish !== null && !this.#wish.savedAt;
    const saved = performance.now() - this.#savedAt < savedFor;
    this.#face.show(this.#wish ?? this.#value);
    this.element.classList.toggle("sending", sending);
    this.element.classList.toggle("stopped", Boolean(stopped));
    const age = readAt ? moment(readAt) : "";
    setText(this.#note, sending ? "Sending…" : stopped ? (age ? `Old: ${age}` : stuck ? "May be out of date" : "Not running") : saved ? "Saved" : age);
  }

  /** @param {string} json @returns {Promise<boolean>} whether this call has saved it */
  async #send(json) {
    if (this.#wish?.json === json && !this.#wish.savedAt) return false; // An impatient tap counts with the one that is on its way.
    /** @type {{json: string, savedAt?: number}} */
    const wish = (this.#wish = { json });
    forgive(this.tile.name);
    this.#draw();
    const { saved, unsure, reason } = await tap(this.tile, json);
    if (saved) {
      this.#savedAt = wish.savedAt = performance.now();
      setTimeout(() => this.#draw(), savedFor + 1);
    } else {
      if (this.#wish === wish) [this.#wish, this.#savedAt] = [null, -Infinity];
      complain(this.tile.name, `${fullName(this.tile)}: “${inWords(this.tile, json)}” ${unsure ? "may or may not have gone through" : "did not go through"}`, reason);
    }
    this.#draw();
    return saved;
  }
}
