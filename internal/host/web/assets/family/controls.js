// The faces that send values.

/** @import { FaceMaker, Value } from "../../types.js" */
import { button, el, input, redraw } from "../dom.js";
import { askForNumber, isNumber, numberJSON } from "../numbers.js";
import { cameUnderTheFinger, once } from "./gestures.js";
import { entered, spell } from "./words.js";

// More choices than this make a list.
const mostButtons = 5;

/** @type {FaceMaker} */
export function buttons(tile, send) {
  const choices = tile.choices ?? [];
  if (choices.length > mostButtons) return list(tile, send);
  const all = choices.map(({ label, json }) => button(label, () => send(json)));
  // A lone button is an action, and has no state to show.
  const show = (/** @type {Value} */ { json }) => all.length > 1 && all.forEach((each, i) => (each.ariaPressed = String(json === choices[i].json)));
  return { below: once(el("div.segments", all)), show };
}

/** @type {FaceMaker} */
function list({ label, choices = [] }, send) {
  const select = Object.assign(el("select"), { ariaLabel: label });
  select.append(Object.assign(new Option("Choose", ""), { disabled: true, hidden: true }), ...choices.map((choice) => new Option(choice.label, choice.json)));
  select.onchange = () => send(select.value);
  const show = (/** @type {Value} */ { json }) => {
    const place = 1 + choices.findIndex((choice) => choice.json === json);
    if (select.selectedIndex !== place) select.selectedIndex = place;
  };
  return { below: select, show };
}

/** @type {FaceMaker} */
export function toggle(tile, send) {
  const word = el("span.big");
  const control = Object.assign(el("button.toggle", word, el("span.track")), { role: "switch", ariaLabel: tile.label });
  control.onclick = () => send(String(control.ariaChecked !== "true"));
  // While nobody knows which way it stands, either way is offered.
  const either = buttons({ ...tile, choices: [{ label: tile.off ?? "Off", json: "false" }, { label: tile.on ?? "On", json: "true" }] }, send);
  const below = once(el("div"));
  return {
    below,
    show({ json, unknown }) {
      const known = json === "true" || json === "false";
      redraw(below, known, () => [known ? control : either.below]);
      control.ariaChecked = String(json === "true");
      redraw(word, [json, unknown], () => spell(tile, { json, unknown }));
    },
  };
}

/** @type {FaceMaker} */
export function slider(tile, send) {
  const { min = 0, max = 1, step } = tile;
  const [beside, range] = [el("p.big"), input({ type: "range", min, max, step, ariaLabel: tile.label })];
  const draw = (/** @type {Value} */ value) => {
    redraw(beside, [value.json, value.unknown], () => spell(tile, value));
    range.ariaValueText = beside.textContent;
    range.style.setProperty("--filled", String((range.valueAsNumber - min) / (max - min)));
  };
  /** @type {Value} */
  let present = {};
  const restore = () => {
    range.value = entered(present.json) || String(min);
    draw(present);
  };
  // The thumb jumps to a finger before the browser knows that it scrolls. That cancels the pointer, and the change still comes when the finger lifts.
  let [held, unmeant] = [false, false];
  range.addEventListener("pointercancel", () => {
    unmeant = true;
    restore();
  });
  // A touch that stops a flicked page cannot be cancelled.
  range.addEventListener("touchstart", ({ cancelable }) => (unmeant ||= !cancelable), { capture: true, passive: false });
  range.addEventListener("pointerdown", () => (unmeant = cameUnderTheFinger()));
  range.addEventListener("keydown", () => (unmeant = false));
  for (const end of ["touchend", "touchcancel", "mouseup"]) range.addEventListener(end, () => setTimeout(() => (unmeant = false)));
  range.oninput = () => {
    if (unmeant) return restore();
    held = true;
    draw({ json: range.value });
  };
  // A thumb that is put back where it was makes no change.
  for (const end of ["pointerup", "pointercancel", "touchend", "blur", "change"]) range.addEventListener(end, () => (held = false));
  range.addEventListener("change", () => (unmeant ? restore() : send(range.value)));
  return {
    beside,
    below: range,
    show(value) {
      present = value;
      if (!held) restore();
    },
  };
}

/** @type {FaceMaker} */
export function entry(tile, send) {
  const numeric = isNumber(tile.sends);
  const field = input({
    type: tile.as === "time" ? "time" : "text",
    ariaLabel: tile.label,
    placeholder: tile.sends === "duration" ? "Such as 1h30m" : "",
    required: !tile.optional && (tile.sends !== "string" || tile.as === "time"),
    autocomplete: "off",
    enterKeyHint: "done",
  });
  if (numeric) askForNumber(field, tile.sends, (tile.min ?? -1) < 0);
  const form = el("form.submit", field, tile.unit && el("span.unit", tile.unit), once(el("button.plain", "Set")));
  // What has been typed stays until it is saved, or given up with Escape. Its button stands out meanwhile.
  field.oninput = () => form.classList.add("edited");
  field.onkeydown = ({ key }) => void (key === "Escape" && form.classList.remove("edited"));
  form.onsubmit = async (event) => {
    event.preventDefault();
    const typed = field.value;
    const saved = await send(tile.optional && typed === "" ? "null" : (numeric && numberJSON(typed, tile.sends)) || JSON.stringify(typed));
    if (saved && field.value === typed) form.classList.remove("edited");
  };
  return {
    below: form,
    show({ json }) {
      const text = tile.as === "time" ? entered(json).replace(/^\d:/, "0$&") : entered(json);
      if (form.classList.contains("edited") || field.value === text) return;
      field.value = text;
      field.setCustomValidity("");
    },
  };
}
