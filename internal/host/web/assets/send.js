// The form that sends a value to an input.

import { byId, el, redraw, setText } from "./dom.js";
import { call, deadlineIn, Refusal } from "./session.js";

const input = byId("input");
let layout = null;
// read returns the form's value as JSON. It is put together as text, so that no digit is rounded.
let read = null;

export function showInputs(current, allowed) {
  layout = current;
  const names = layout.components.filter((component) => "form" in component).map((component) => component.name);
  byId("send-part").hidden = !allowed || !names.length;
  const chosen = input.value;
  redraw(input, names, () => names.map((name) => new Option(name, name, false, name === chosen)));
  if (names.length) showForm();
}

function showForm() {
  const form = layout.forms[layout.components.find((component) => component.name === input.value).form];
  redraw(byId("fields"), [input.value, form], () => {
    const fields = form.fields ?? [form];
    const controls = fields.map(control);
    const texts = () => fields.map((field, i) => toJSON(field, controls[i].value));
    read = () => (form.fields ? `{${texts().map((text, i) => `${JSON.stringify(fields[i].name)}:${text}`)}}` : texts()[0]);
    setText(byId("outcome"), "");
    return fields.map((field, i) => el("label", el("span", field.name ?? "Value"), controls[i]));
  });
}

const hints = { int: "a whole number", float: "a number", string: "text", time: "2027-01-31T18:30:00Z", duration: "90s", bytes: "base64" };

export function control(field) {
  const choices = field.kind === "bool" ? ["true", "false"] : field.choices;
  const element = choices
    ? el("select", field.optional && new Option("(none)", ""), choices.map((choice) => new Option(choice, choice)))
    : Object.assign(el("input"), {
        placeholder: (hints[field.kind] ?? `JSON: ${field.type}`) + (field.optional ? ", or nothing" : ""),
        required: !field.optional && field.kind !== "string",
        autocomplete: "off",
        autocapitalize: "off",
      });
  element.name = `field.${field.name ?? "value"}`;
  return element;
}

export function toJSON(field, text) {
  if (field.optional && text === "") return "null";
  if (["string", "enum", "time", "duration", "bytes"].includes(field.kind)) return JSON.stringify(text);
  try {
    JSON.parse(text);
    return text;
  } catch {
    return JSON.stringify(text); // The host then says which field is wrong, and what it expected.
  }
}

// A tap that its host has not begun on within this many milliseconds is void, so that it cannot undo a later one.
const lifetime = 10000;
// Each tap waits for the one before, since requests can pass each other.
let latest = Promise.resolve();

async function send(name, value, deadline) {
  try {
    const response = await call(`/v1/send/${encodeURIComponent(name)}?timeout=10s`, { method: "POST", body: value, patience: 25000, deadline });
    const answer = JSON.parse((await response.text()).split("\n")[0]);
    if (answer.error) throw new Error(answer.error.reason);
    return answer;
  } catch (error) {
    return { outcome: error instanceof Refusal ? "refused" : "unknown", reason: error.message };
  }
}

const outcomes = { saved: "Saved", refused: "Refused", lost: "Lost", unknown: "It may or may not have been saved" };

// The host often answers between the halves of a double click, so disabling the button is not
// enough. The same value again within this many milliseconds is taken for a bounce.
const bounce = 500;
let last = { what: null, at: 0 };

function bounced(name, value, at) {
  const [before, what] = [last, JSON.stringify([name, value])];
  last = { what, at };
  return what === before.what && at - before.at < bounce;
}

// deliver sends a value that was asked for at a moment, and says in report what became of it.
export async function deliver(name, value, at, report) {
  if (bounced(name, value, at)) return;
  report.className = "";
  setText(report, "Sending…");
  const deadline = deadlineIn(lifetime);
  const mine = (latest = latest.then(() => send(name, value, deadline)));
  const { outcome, reason } = await mine;
  report.className = outcome === "saved" ? "good" : "bad";
  setText(report, outcomes[outcome] + (reason ? `: ${reason}` : ""));
}

input.onchange = showForm;
// The system may allow a double click longer than that.
byId("submit").onclick = (event) => event.detail < 2;
byId("send").onsubmit = async (event) => {
  event.preventDefault();
  byId("submit").disabled = true;
  await deliver(input.value, read(), event.timeStamp, byId("outcome"));
  byId("submit").disabled = false;
};
