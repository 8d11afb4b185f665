// Puts values into words.

/** @import { Tile, Value } from "../../types.js" */
import { el } from "../dom.js";

const mostLetters = 40;

// number takes text too, of which it rounds no whole digit.
/** @param {Tile} tile @param {number | string} n */
export function number({ digits }, n) {
  /** @type {Intl.NumberFormatOptions} */
  const options = digits === undefined
    ? { maximumFractionDigits: 2, maximumSignificantDigits: 3, roundingPriority: "morePrecision" }
    : { minimumFractionDigits: digits, maximumFractionDigits: digits };
  return new Intl.NumberFormat(undefined, options).format(/** @type {number} */ (n));
}

/** @param {Tile} tile @param {string} text */
export const withUnit = ({ unit }, text) => (unit ? `${text} ${unit}` : text);

// entered is a value as one would type it.
/** @param {string | undefined} json */
export const entered = (json) => (json === undefined || json === "null" ? "" : json.startsWith('"') ? String(JSON.parse(json)) : json);

// spell gives the nodes that show a value.
/** @param {Tile} tile @param {Value} value @returns {(Node | string)[]} */
export function spell(tile, { json, fields, seq, unknown }) {
  if (fields) return [el("dl", Object.entries(fields).flatMap(([name, part]) => [el("dt", name), el("dd", spell(tile, { json: part }))]))];
  if (json === undefined) return [el("span.none", seq || unknown ? "Not known" : "Nothing yet")];
  if (json === "null" || json === '""') return [el("span.none", "None")];
  if (json === "true") return [tile.on ?? "On"];
  if (json === "false") return [tile.off ?? "Off"];
  if (tile.shows === "time") return [moment(entered(json))];
  return [el("bdi", /^[-\d]/.test(json) ? number(tile, json) : entered(json)), ...(tile.unit ? [" ", el("span.unit", tile.unit)] : [])];
}

// inWords is a value as its control shows it, in a few words.
/** @param {Tile} tile @param {string} json */
export function inWords(tile, json) {
  const words = [...(tile.choices?.find((choice) => choice.json === json)?.label ?? el("p", spell(tile, { json })).textContent ?? "")];
  return words.slice(0, mostLetters).join("") + (words.length > mostLetters ? "…" : "");
}

/** @param {number | string} time */
export function moment(time) {
  const date = new Date(time);
  return date.toLocaleString(undefined, { timeStyle: "short", dateStyle: date.toDateString() === new Date().toDateString() ? undefined : "medium" });
}
