// The sheet that says what led to a thing's recent values, and where others stopped.

/** @import { Trace, Traces, TraceStep } from "../types.js" */
import { button, counted, el, input, when } from "./dom.js";

const [few, most] = [10, 256];

// labels has those of the components in the sheet that have tiles.
/** @type {Map<string, string>} */
let labels = new Map();

const called = (/** @type {string} */ component) => el("b", labels.get(component) ?? component);

// A gate's side has the name of its attribute, which means nothing to the family.
const cause = (/** @type {string} */ side, /** @type {string} */ kind) => (kind === "gate" && side === "by" ? "What opened or shut it" : `How “${labels.get(side) ?? side}” came about`);

/** @param {TraceStep[]} steps @returns {HTMLElement} */
const chain = (steps) => el("ol.chain", steps.flatMap((step) => [step.cause_not_kept && el("li.missing", "What led to the next step is not kept."), link(step)]));

/** @param {TraceStep} step */
const link = ({ component, says, time, kind, host, sides = [] }) =>
  el(
    "li",
    el("p", called(component), " ", el("bdi", says)),
    el("p.quiet", [when(time), kind, host].filter(Boolean).join(" · ")),
    sides.map(({ name, steps }) => (steps ? el("div.side", el("p.quiet", cause(name, kind)), chain(steps)) : el("p.side.quiet", `${cause(name, kind)} is not kept.`))),
  );

/** @param {Trace} trace @param {boolean} open */
const entry = ({ time, summary, steps }, open) => Object.assign(el("details", el("summary", el("time", when(time)), el("bdi", summary)), chain(steps)), { open });

/** @param {Traces} traces */
const lists = ({ values, stops, waits = [], standings = [], untraced, partial }) =>
  el(
    "div.lists",
    waits.length && el("section.waiting", el("h3", "What is held up now"), waits.map(({ component, why }) => el("p", called(component), ": ", el("bdi", why)))),
    standings.length && el("section.waiting", el("h3", "How the way here stands now"), standings.map(({ name, why }) => el("p", called(name), ": ", el("bdi", why)))),
    untraced && el("p.missing", `No trace is kept of the last ${counted(untraced, "value")}. Values are not traced while they come too fast, or the Body is nearly full.`),
    values.length && el("section.arrived", el("h3", "What happened"), values.map((trace) => entry(trace, values.length === 1))),
    stops.length && el("section.halted", el("h3", "What stopped or waits on the way"), stops.map((trace) => entry(trace, false))),
    partial && el("p.quiet", "Only the nearest components were searched for values that stopped."),
    !values.length && !stops.length && !waits.length && !untraced && el("p.quiet", "Nothing is kept from this time."),
  );

/** @param {string} title @param {(query: URLSearchParams) => Promise<Traces>} ask */
export function showWhy(title, ask) {
  const [before, content] = [input({ type: "datetime-local" }), el("div", el("p.quiet", "Asking…"))];
  const more = Object.assign(button("Show more", () => load(Math.min(4 * limit, most))), { hidden: true });
  const sheet = el("dialog.card.why", el("div.heading", el("h2", title), button("Close", () => sheet.close())), el("label", el("span.quiet", "Up to"), before), content, more);
  let [limit, asked] = [few, 0];

  /** @param {number} count */
  async function load(count) {
    const turn = ++asked;
    const query = new URLSearchParams({ limit: String((limit = count)) });
    try {
      if (before.value) query.set("before", new Date(new Date(before.value).getTime() + 59999).toISOString()); // That minute counts.
      const traces = await ask(query);
      if (turn !== asked) return;
      labels = new Map(Object.entries(traces.labels ?? {}));
      content.replaceChildren(lists(traces));
      more.hidden = limit === most || Math.max(traces.values.length, traces.stops.length) < limit;
    } catch (error) {
      if (turn !== asked) return;
      content.replaceChildren(el("p.missing", `There was no answer: ${/** @type {Error} */ (error).message}`), button("Try again", () => load(limit)));
      more.hidden = true;
    }
  }

  before.onchange = () => load(few);
  sheet.ariaLabel = title;
  // A sheet covers all else, and a screen's values count as shown, so those move into it meanwhile.
  const [screen, place] = [document.getElementById("screen"), new Comment()];
  screen?.replaceWith(place);
  if (screen) sheet.prepend(screen);
  sheet.onclose = () => {
    if (screen) place.replaceWith(screen);
    sheet.remove();
  };
  document.body.append(sheet);
  sheet.showModal();
  void load(few);
}
