// The parts of the page that only report.

import { button, byId, counted, el, redraw, setText, tint, when } from "./dom.js";
import { continueAt } from "./session.js";

const sentence = (text) => (text ? `${text[0].toUpperCase()}${text.slice(1)}.` : "");

// withCommands sets apart what the host has put in backticks.
const withCommands = (text) => text.split("`").map((part, i) => (i % 2 ? el("code", part) : part));

function announce(mood, headline, detail, facts = null, extras = () => []) {
  byId("verdict").className = mood;
  redraw(byId("verdict"), [headline, detail, facts], () => [
    el("span.mark", mood === "good" ? "✓" : "!"),
    el("div", el("h2", headline), el("p", withCommands(detail)), extras()),
  ]);
}

export function showVerdict(layout, { status, all_doubts: doubts }) {
  const refused = (layout.refusals ?? []).reduce((sum, refusal) => sum + refusal.components.length, 0);
  const away = status.members.filter((member) => !member.up).map((member) => member.name);
  const margin = status.survives
    ? `Any ${status.survives} of the ${status.holders.length} holders can be lost, and nothing saved goes with ${status.survives === 1 ? "it" : "them"}.`
    : `The Body survives no loss. ${sentence(status.advice)}`;
  if (!status.majority) announce("bad", "No majority, so new work is refused", `${sentence(status.reason)} ${sentence(status.advice)}`);
  else if (refused) announce("warn", `${counted(refused, "component is", "components are")} not running`, margin);
  else if (doubts) announce("warn", `${counted(doubts, "action is", "actions are")} in doubt`, margin);
  else if (away.length) announce(status.survives ? "good" : "warn", `Carrying on without ${away.join(", ")}`, margin);
  else if (!layout.components.length) announce("good", "Ready for a program", `Give it one with \`bodyline deploy\`. ${margin}`);
  else announce(status.survives ? "good" : "warn", "Everything is running", margin);
}

export function showSilence(status, heard) {
  if (!status) return announce("bad", "This host is not answering", "Still trying.");
  const others = status.members.filter((member) => member.name !== status.host && member.addrs.length);
  const detail = `This is what it knew at ${when(heard)}. The Body may well be carrying on without it.`;
  announce("bad", `${status.host} is not answering`, detail, others, () =>
    el("p.actions", others.map((member) => button(`Continue on ${member.name}`, () => continueAt(member.addrs[0])))),
  );
}

export function showMembers(layout, { members, leader }) {
  redraw(byId("members"), [layout.version, members, leader], () =>
    members.map((member) => {
      const runs = layout.components.filter((component) => component.host === member.name).length;
      const state = member.up ? (runs ? `runs ${counted(runs, "component")}` : "ready") : "away";
      const badges = [member.name === leader && "leader", member.role !== "member" && member.role, member.retiring && "retiring"];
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

function some(names, most = 8) {
  return names.slice(0, most).join(", ") + (names.length > most ? ` and ${names.length - most} more` : "");
}

export function showAttention(layout, { status, losses, doubts, all_losses: allLosses, all_doubts: allDoubts }) {
  const note = (label, ...text) => el("li", el("span.badge", label), el("p", ...text));
  const rest = (label, listed, all) => all > (listed?.length ?? 0) && note(label, `and ${all - listed.length} more; see `, el("code", "bodyline losses"));
  redraw(byId("attention"), [layout.version, status.disk, status.copy, losses, doubts, allLosses, allDoubts], () => {
    const urgent = [
      status.disk && note("disk", `${status.host}: ${status.disk}`),
      status.copy && note("copying", `${status.host} has about ${Math.min(99, Math.floor((100 * status.copy.bytes) / status.copy.total))}% of the Body's state.`),
      ...(layout.refusals ?? []).map(({ reason, components }) =>
        note("refused", el("b", sentence(reason)), " ", some(components.map((c) => layout.components[c].name))),
      ),
      ...(doubts ?? []).map((d) =>
        note(
          d.not_done ? "not done" : "in doubt",
          el("b", d.component),
          ` on ${d.host} ${d.not_done ? "never" : "may or may not have"} acted on value ${d.seq}. Decide with `,
          el("code", `bodyline settle ${d.component} ${d.seq} done`),
          ", retry or drop.",
          el("bdi.quiet", d.text),
        ),
      ),
      rest("in doubt", doubts, allDoubts),
    ].filter(Boolean);
    const lost = (losses ?? []).map((l) =>
      note("lost", el("b", l.component), `: ${l.exact ? `readings ${l.first} to ${l.last}` : `any readings from ${l.first} on`}, taken on ${l.host} before ${when(l.time)}`),
    );
    const summary = el("summary", `${counted(allLosses, "report")} of readings that may be lost`);
    return [
      urgent.length && el("ul.card.notes", urgent),
      lost.length && el("details.card", summary, el("ul.notes", lost, rest("lost", losses, allLosses))),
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
const foldEvents = folding("all-events", 8, showTimeline);

export function showDisplays(displays) {
  byId("displays-part").hidden = !displays.length;
  const shown = foldDisplays(displays);
  redraw(byId("displays"), shown.map((display) => display.name), () => shown.map(() => el("article.card.tile")));
  shown.forEach((display, i) => redraw(byId("displays").children[i], display, () => tile(display)));
}

function tile({ name, values }) {
  const [latest, ...earlier] = [...values].reverse();
  const heading = el("h3", el("bdi", name), latest && el("time", when(latest.time)));
  if (!latest) return [heading, el("p.quiet", "Nothing to show")];
  if (latest.fields) return [heading, el("dl", latest.fields.flatMap(([field, text]) => [el("dt", field), el("dd", el("bdi", text))]))];
  return [
    heading,
    el(latest.text.length > 12 ? "p.value" : "p.value.short", el("bdi", latest.text)),
    el("ul.quiet", earlier.map((value) => el("li", el("bdi", value.text)))),
  ];
}

export function showTimeline(events) {
  const shown = foldEvents(events);
  redraw(byId("timeline"), shown, () => shown.map((e) => el("li", el("time", when(e.time)), el("span.badge", e.kind), el("p", e.summary, el("span.quiet", e.detail)))));
}
