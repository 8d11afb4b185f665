// The household's view: present values and timers, and a control for each input.

import { arrange, button, byId, counted, el, fieldById, setText, when } from "./dom.js";
import { clearSearch, matches, query } from "./search.js";
import { control, deliver, toJSON } from "./send.js";

const few = 12;
// An enum with more members than this gets a list, not a button for each.
const mostButtons = 4;
let all = false;
let cards = new Map();
let latest = null;

export function showHome(layout, values, allowed) {
  latest = { layout, values, allowed };
  const inputs = layout.components.filter((c) => "form" in c);
  const others = layout.components.filter((c) => !("form" in c) && !["display", "output"].includes(c.kind) && told(values?.[c.name]));
  const listed = [...inputs, ...others].filter(matches(query()));
  const shown = all ? listed : listed.slice(0, few);
  byId("home-part").hidden = !listed.length;
  byId("all-home").hidden = listed.length <= few;
  setText(byId("all-home"), all ? "Show fewer" : `Show ${counted(listed.length - few, "more", "more")}`);

  // A card lasts as long as its control does, so that a pulse or a plan takes nothing from a field.
  const keyed = shown.map((c) => [JSON.stringify([c.name, allowed && layout.forms?.[c.form]]), c]);
  cards = new Map(keyed.map(([key, c]) => [key, cards.get(key) ?? card(c.name, allowed && layout.forms?.[c.form])]));
  arrange(byId("home"), [...cards.values()].map(({ element }) => element));
  for (const [key, c] of keyed) cards.get(key).update(values ? (values[c.name] ?? {}) : { unknown: true });
}

const told = (standing) => standing && ("text" in standing || standing.remark || standing.due);

function card(name, form) {
  const [now, age, timer, outcome] = [el("p.now"), el("p"), el("p.quiet"), el("output")];
  const controls = form ? controlsFor(name, form, (value, event) => deliver(name, value, event.timeStamp, outcome)) : null;
  const element = el("div.card.thing", el("h3", name), now, age, timer, controls?.element, outcome);
  element.dataset.name = name;
  const update = ({ text, remark, due, unknown, read_at: readAt, stopped, old }) => {
    setText(now, unknown ? "not known just now" : (text ?? remark ?? (due ? "" : "no value yet")));
    now.classList.toggle("quiet", text === undefined || Boolean(stopped || old));
    const read = readAt ? `Read at ${when(readAt)}` : "";
    setText(age, stopped ? `${readAt ? `${read}. May be out of date: it` : "It"} is not running.` : old ? "May be out of date" : read);
    age.className = stopped || old ? "old" : "quiet";
    setText(timer, due ? `Timer at ${when(due)}` : "");
    controls?.update?.(text);
  };
  return { element, update };
}

function controlsFor(name, form, send) {
  if (form.fields) return { element: el("div.actions", button("Fill in…", () => fillIn(name))) };
  const choices = form.kind === "bool" ? [["On", "true"], ["Off", "false"]] : form.choices?.map((choice) => [choice, choice]);
  if (choices && choices.length <= mostButtons) {
    const buttons = choices.map(([label, text]) => button(label, (event) => send(toJSON(form, text), event)));
    const update = (text) => buttons.forEach((each, i) => each.setAttribute("aria-pressed", text === choices[i][1]));
    return { element: el("div.actions.choices", buttons), update };
  }
  const { field, option, read } = control(form);
  field.name = "";
  field.setAttribute("aria-label", name);
  if (field instanceof HTMLSelectElement) {
    // A card is made anew when its choices change, and must not then offer one that nobody picked.
    field.selectedIndex = -1;
    field.required = !form.optional;
  }
  const element = el("form.submit", field, el("button.plain", "Set"), option);
  element.onsubmit = (event) => {
    event.preventDefault();
    send(read(), event);
  };
  return { element };
}

function fillIn(name) {
  clearSearch();
  fieldById("input").value = name;
  byId("input").dispatchEvent(new Event("change"));
  /** @type {HTMLElement} */ (byId("fields").querySelector("input, select")).focus();
}

byId("search").addEventListener("input", () => latest && showHome(latest.layout, latest.values, latest.allowed));
byId("all-home").onclick = () => {
  all = !all;
  showHome(latest.layout, latest.values, latest.allowed);
};
