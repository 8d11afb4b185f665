// The parts of the page that only report.

import { button, byId, counted, el, redraw, series, setText, tint, when } from "./dom.js";
import { continueAt } from "./session.js";

const sentence = (text) => (text ? `${text[0].toUpperCase()}${text.slice(1)}.` : "");

// withCommands sets apart what the host has put in backticks.
const withCommands = (text) => text.split("`").map((part, i) => (i % 2 ? el("code", part) : part));

/** @param {() => unknown} extras */
function announce(mood, headline, detail, facts = null, extras = () => []) {
  byId("verdict").className = mood;
  redraw(byId("verdict"), [headline, detail, facts], () => [
    el("span.mark", mood === "good" ? "✓" : "!"),
    el("div", el("h2", headline), el("p", withCommands(detail)), extras()),
  ]);
}

// headlines has one for each kind of trouble, the gravest first.
const headlines = {
  held: () => "The Body was recovered, and its devices wait to be released",
  full: () => "The Body is full, and refuses new values",
  stuck: (n) => `${counted(n, "effect is", "effects are")} stuck`,
  refused: (n) => `${counted(n, "component is", "components are")} not running`,
  overloaded: () => "The Body is overloaded, and refuses some new values",
  paused: (n) => `${counted(n, "component is", "components are")} paused`,
  doubt: (n) => `${counted(n, "action is", "actions are")} in doubt`,
  overtaken: (n) => `${counted(n, "action")} may have come late`,
  lost: (n) => `${counted(n, "reading was", "readings were")} lost`,
  failed: (n) => `${counted(n, "value has", "values have")} failed`,
  disk: () => "This host's disk is not in use",
};

function headline(troubles) {
  const kind = Object.keys(headlines).find((kind) => troubles.some((t) => t.kind === kind));
  return kind ? headlines[kind](troubles.reduce((sum, t) => sum + (t.kind === kind ? t.count : 0), 0)) : "Something needs attention";
}

export function showVerdict(layout, { status }) {
  const away = status.members.filter((member) => !member.up).map((member) => member.name);
  const needed = status.members.filter((member) => member.stops).map((member) => member.name);
  const but = needed.length ? ` But some work would stop with ${series(needed, "disjunction")}.` : "";
  const margin = status.survives
    ? `Any ${status.survives} of the ${status.holders.length} holders can be lost, and nothing saved goes with ${status.survives === 1 ? "it" : "them"}.${but}`
    : `The Body survives no loss. ${sentence(status.advice)}`;
  if (status.wait) announce("bad", `Waiting for ${series(status.wait.for) || "the other hosts"} after a restart`, "Hosts have restarted, as after a power cut. Nothing saved is lost, but nothing runs yet.");
  else if (!status.majority) announce("bad", "No majority, so new work is refused", `${sentence(status.reason)} ${sentence(status.advice)}`);
  else if (status.troubles.length) announce(status.troubles.some((t) => ["full", "stuck"].includes(t.kind)) ? "bad" : "warn", headline(status.troubles), margin);
  else if (away.length) announce(status.survives ? "good" : "warn", `Carrying on without ${away.join(", ")}`, margin);
  else if (!layout.components.length) announce("good", "Ready for a program", `Give it one with \`bodyline deploy\`. ${margin}`);
  else announce(status.survives ? "good" : "warn", "Everything is running", margin);
}

export function showWait(status, heard) {
  announce("warn", `Waiting for ${status.host}`, `This is what it knew at ${when(heard)}.`);
}

// showSilence offers the members that were up when last heard of. This view is one host's, so it does not move by itself.
// A remote holder must never be shown the token.
export function showSilence(status, heard) {
  if (!status) return announce("bad", "This host is not answering", "Still trying.");
  const others = status.members.filter((member) => member.name !== status.host && member.up && !member.remote && member.addrs.length);
  const hope = others.length ? "The Body may well be carrying on without it." : "No other member that can be dialled was in reach then.";
  announce("bad", `${status.host} is not answering`, `This is what it knew at ${when(heard)}. ${hope}`, others, () =>
    el("p.actions", others.map((member) => button(`Continue on ${member.name}`, () => continueAt(member.addrs[0], status.body)))),
  );
}

export function showMembers(layout, { members, leader, majority }) {
  redraw(byId("members"), [layout.version, members, leader, majority], () =>
    members.map((member) => {
      const runs = layout.components.filter((component) => component.host === member.name).length;
      const state = !member.up ? "away" : !majority ? "waiting for a majority" : runs ? `runs ${counted(runs, "component")}` : "ready";
      const badges = [member.name === leader && "leader", member.role !== "member" && member.role, member.retiring && "retiring", member.disk && `disk ${member.disk}`];
      const card = el(
        member.up ? "article.card.member" : "article.card.member.away",
        el("h3", el("span.dot"), el("bdi", member.name)),
        el("p.badges", badges.filter(Boolean).map((badge) => el("span.badge", badge))),
        el("p", state),
        el("p.quiet", member.offers.join(", ") || "offers nothing"),
      );
      return tint(card, members, member.name);
    }),
  );
}

export function showAttention({ status, losses, unseen, doubts, all_losses: allLosses, all_doubts: allDoubts }) {
  const note = (label, ...text) => el("li", el("span.badge", label), el("p", ...text));
  const folded = (summary, notes, all) =>
    el("details.card", el("summary", summary), el("ul.notes", notes, all > notes.length && note("more", `and ${all - notes.length} more; see `, el("code", "bodyline losses --all"))));
  // The banner has the majority.
  const troubles = status.troubles.filter((t) => t.kind !== "no-majority");
  redraw(byId("troubles"), [troubles, status.copy], () =>
    [
      ...troubles.map((t) => note(t.kind, el("bdi", t.summary), el("span.quiet", withCommands(sentence(t.advice))))),
      status.copy && note("copying", `${status.host} has about ${Math.min(99, Math.floor((100 * status.copy.bytes) / status.copy.total))}% of the Body's state.`),
    ],
  );
  redraw(byId("records"), [losses, unseen, doubts, allLosses, allDoubts], () => {
    const doubtful = (doubts ?? []).map((d) =>
      note(
        d.not_done ? "not done" : "in doubt",
        el("b", d.component),
        ` on ${d.host} ${d.not_done ? "never" : "may or may not have"} acted on value ${d.seq}. Decide with `,
        el("code", `bodyline settle ${d.component} ${d.seq} done`),
        ", retry or drop.",
        d.cause && el("bdi.quiet", sentence(d.cause.replace(/^in doubt: /, ""))),
        el("bdi.quiet", d.text),
      ),
    );
    const possible = (losses ?? []).map((l) => note("possible", el("b", l.component), `: any readings from ${l.first} on, taken on ${l.host} before ${when(l.time)}`));
    const noteOf = (u) => note(u.certain ? "dropped" : "possible", el("b", u.component), `, ${when(u.time)}: `, el("bdi", u.cause));
    const [dropped, missed] = [true, false].map((certain) => (unseen ?? []).filter((u) => Boolean(u.certain) === certain).map(noteOf));
    return [
      doubtful.length && Object.assign(folded(`The ${counted(allDoubts, "value")} in doubt`, doubtful, allDoubts), { open: true }),
      possible.length && folded(`${counted(allLosses, "stop")} of a source, with no reading known to be lost`, possible, allLosses),
      dropped.length && folded(`${counted(dropped.length, "display")} with values that no screen showed`, dropped, dropped.length),
      missed.length && folded(`${counted(missed.length, "reason")} why readings may not have reached a source`, missed, missed.length),
    ];
  });
}

// folding returns a function that cuts a list short, until its button is pressed.
function folding(id, few, showAgain) {
  let open = false;
  const toggle = byId(id);
  return (list) => {
    toggle.hidden = list.length <= few;
    toggle.onclick = () => {
      open = !open;
      showAgain(list);
    };
    setText(toggle, open ? "Show fewer" : `Show all ${list.length}`);
    return open ? list : list.slice(0, few);
  };
}

const foldDisplays = folding("all-displays", 6, showDisplays);
const foldDevices = folding("all-devices", 8, drawDevices);
const foldEvents = folding("all-events", 8, showTimeline);

export function showDisplays(displays) {
  byId("displays-part").hidden = !displays.length;
  const shown = foldDisplays(displays);
  redraw(byId("displays"), shown.map((display) => display.name), () => shown.map(() => el("article.card.tile")));
  shown.forEach((display, i) => redraw(byId("displays").children[i], display, () => tile(display)));
}

function tile({ name, values, old }) {
  const [latest, ...earlier] = [...values].reverse();
  const heading = el("h3", el("bdi", name), latest?.time && el("time", when(latest.time)));
  if (!latest) return [heading, el("p.quiet", "Nothing to show")];
  const top = [heading, old && el("p.old", "May be out of date")];
  if (latest.fields) return [...top, el("dl", latest.fields.flatMap(([field, text]) => [el("dt", field), el("dd", el("bdi", text))]))];
  return [
    ...top,
    el(latest.text.length > 12 ? "p.value" : "p.value.short", el("bdi", latest.text)),
    el("ul.quiet", earlier.map((value) => el("li", el("bdi", value.text)))),
  ];
}

export function showDevices(devices) {
  byId("devices-part").hidden = !devices?.listed.length;
  if (!devices) return;
  const { connected, away, waiting, listed } = devices;
  const rest = listed.length < connected + away ? `; bodyline mqtt clients lists them all` : "";
  setText(byId("devices-summary"), `${connected.toLocaleString("en")} connected, ${away.toLocaleString("en")} away, ${counted(waiting, "message")} waiting${rest}`);
  drawDevices(listed);
}

function drawDevices(listed) {
  const shown = foldDevices(listed);
  redraw(byId("devices"), shown, () => shown.map(device));
}

function device({ id, user, connected, host, address, since, waiting, in_flight, dropped }) {
  const where = connected ? `on ${host ?? "a former member"} from ${address}` : "away";
  const owed = waiting + in_flight;
  return el(
    connected ? "li.connected" : "li",
    el("span.badge", connected ? "connected" : "away"),
    el("p", el("bdi", id), el("span.quiet", user ? ["as ", el("bdi", user), ", "] : "anonymous, ", `${where} since ${when(since)}`)),
    el("p.owed", owed && el("span", `${owed.toLocaleString("en")} waiting`), dropped && el("span.bad", `${dropped.toLocaleString("en")} dropped`)),
  );
}

export function showTimeline(events) {
  const shown = foldEvents(events);
  redraw(byId("timeline"), shown, () => shown.map((e) => el("li", el("time", when(e.time)), el("span.badge", e.kind), el("p", e.summary, el("span.quiet", e.detail)))));
}
