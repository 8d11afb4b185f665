// The graph: a column for each host, and a row for each set of connected components. Rows keep the
// wires short however large the program, and on a phone a row's hosts stack instead.

import { button, byId, bytes, compact, counted, el, perSecond, redraw, setText, tint, when } from "./dom.js";
import { Rates } from "./rates.js";
import * as search from "./search.js";
import { call } from "./session.js";
import { showWhy } from "./why.js";

const pageSize = 400;
// A row with more wires than this shows them faintly, until a component is picked.
const tangle = 40;
// A search shows the whole of a flow up to this size.
const smallFlow = 12;

const graph = byId("graph");
let layout = null;
let status = null;
let limit = pageSize;
let picked = null;
// chips has the elements that are on show, by component number.
let chips = new Map();
let rows = [];
let latest = null;
let rates = new Rates();

let standings = {};

export function showGraph(current, currentStatus) {
  if (current.version !== layout?.version) {
    if (program(current.version) !== program(layout?.version)) [latest, rates, picked] = [null, new Rates(), null];
    layout = { ...current, flows: flows(current.components) };
  }
  status = currentStatus;
  draw();
}

// halted says why a host is not running what the last plan gave it, if it is not.
function halted(host) {
  if (host.startsWith("screen:")) return "";
  if (!status.members.some((member) => member.name === host && member.up)) return "away";
  return status.majority ? "" : "stopped";
}

const program = (version) => version?.split("-")[1];

// flows groups the components that are connected, keeping the program's order.
function flows(components) {
  const parent = components.map((_, c) => c);
  const root = (c) => {
    while (parent[c] !== c) c = parent[c] = parent[parent[c]];
    return c;
  };
  components.forEach((component, c) => component.from?.forEach((source) => (parent[root(c)] = root(source))));
  const groups = new Map();
  components.forEach((_, c) => (groups.get(root(c)) ?? groups.set(root(c), []).get(root(c))).push(c));
  return [...groups.values()];
}

// select returns the flows that match the search, cut to the limit, and how many components that leaves out.
function select(matches) {
  const refused = (flow) => flow.some((c) => !layout.components[c].host);
  const found = layout.flows.filter((flow) => flow.some(matches)).sort((a, b) => refused(b) - refused(a));
  const shown = [];
  let [room, left] = [limit, 0];
  for (const flow of found) {
    const wanted = flow.length > smallFlow ? withNeighbours(flow, flow.filter(matches)) : flow;
    const taken = room > 0 ? wanted.slice(0, limit) : [];
    if (taken.length) shown.push(taken);
    room -= taken.length;
    left += wanted.length - taken.length;
  }
  return { shown, left };
}

// withNeighbours adds what the matches read and what reads them, if that does not bury them.
function withNeighbours(flow, matched) {
  if (matched.length >= smallFlow) return matched;
  const near = new Set(matched.flatMap((c) => [c, ...(layout.components[c].from ?? []), ...readers(c, flow)]));
  return near.size > smallFlow ? matched : flow.filter((c) => near.has(c));
}

// columns orders the hosts so that values mostly travel rightwards, and weighs each by its share.
function columns(shown) {
  const hosts = new Map();
  for (const flow of shown) {
    const counts = new Map();
    flow.forEach((c, place) => {
      const name = layout.components[c].host ?? "";
      const host = hosts.get(name) ?? hosts.set(name, { name, places: 0, count: 0, widest: 0 }).get(name);
      counts.set(name, (counts.get(name) ?? 0) + 1);
      host.places += place / flow.length;
      host.count++;
      host.widest = Math.max(host.widest, Math.min(counts.get(name), 6));
    });
  }
  return [...hosts.values()].sort((a, b) => a.places / a.count - b.places / b.count);
}

function draw() {
  const query = search.query();
  redraw(graph, [layout.version, query, limit, status.members.map(({ name }) => [name, halted(name)])], () => {
    const matches = (c) => search.matches(query)(layout.components[c]);
    setText(byId("found"), query && counted(layout.components.filter(search.matches(query)).length, "match", "matches"));
    const { shown, left } = select(matches);
    const hosts = columns(shown);
    graph.style.setProperty("--columns", hosts.map((host) => `minmax(8.5rem, ${host.widest + 0.15}fr)`).join(" "));
    graph.classList.toggle("crowded", hosts.length > 7);
    byId("more").hidden = !left;
    setText(byId("more"), `Show more (${counted(left, "component")} left)`);
    chips = new Map();
    rows = shown.map((flow) => row(flow, hosts));
    if (query) chips.forEach((chip, c) => chip.element.classList.toggle("match", matches(c)));
    requestAnimationFrame(wire);
    if (!rows.length) return [el("p.quiet.empty", query ? "Nothing matches." : "There is no program yet.")];
    return [el("div.flow.lanes", hosts.map((host) => lane(host.name))), ...rows.map(({ element }) => element)];
  });
}

function lane(host, ...content) {
  const why = host && halted(host);
  const element = el(host ? "div.lane" : "div.lane.refused", el("h3", el("span.dot"), el("bdi", host || "Not running"), why && ` (${why})`), content);
  element.classList.toggle("stopped", Boolean(why));
  return tint(element, status.members, host);
}

function row(flow, hosts) {
  const svg = document.createElementNS("http://www.w3.org/2000/svg", "svg");
  const lanes = hosts.map(({ name }) => {
    const here = flow.filter((c) => (layout.components[c].host ?? "") === name);
    const element = lane(name, ...here.map(chip));
    element.classList.toggle("vacant", !here.length);
    element.style.setProperty("--first", here[0] ?? 0);
    return element;
  });
  return { flow, svg, element: el("div.flow", svg, lanes) };
}

function chip(c) {
  const { name, kind } = layout.components[c];
  const [rate, backlog] = [el("span.rate"), el("span.backlog")];
  // Of a group's long names, the end tells most.
  const dot = name.lastIndexOf(".");
  const element = el("button.chip", dot > 0 && el("span.group", name.slice(0, dot)), el("b", name.slice(dot + 1)), el("span.facts", el("span.kind", kind), rate), backlog);
  Object.assign(element, { title: name, onclick: () => pick(picked === c ? null : c) });
  chips.set(c, { element, rate, backlog, wires: [] });
  return element;
}

// wire draws the connections between the chips, wherever the browser has put them.
function wire() {
  const boxes = new Map([...chips].map(([c, chip]) => [c, chip.element.getBoundingClientRect()]));
  const origins = rows.map(({ element }) => element.getBoundingClientRect());
  chips.forEach((chip) => (chip.wires = []));
  rows.forEach(({ flow, svg }, i) => {
    const paths = flow.flatMap((to) =>
      (layout.components[to].from ?? []).filter((from) => chips.has(from)).map((from) => {
        const path = document.createElementNS(svg.namespaceURI, "path");
        const [a, b] = [boxes.get(from), boxes.get(to)];
        path.setAttribute("d", curve(a, b, origins[i], flow.some((c) => between(a, boxes.get(c), b))));
        chips.get(from).wires.push({ path, to });
        return path;
      }),
    );
    svg.classList.toggle("tangled", paths.length > tangle);
    svg.replaceChildren(...paths);
  });
  paint();
}

const level = (a, b) => Math.abs(a.top - b.top) < a.height / 2;

const between = (a, box, b) => level(a, box) && level(box, b) && (box.left - a.left) * (b.left - box.left) > 0;

// curve joins the facing sides of two boxes, and ends in an arrowhead. If a chip is in the way, it
// dips under the row, or it would seem to join that chip.
function curve(a, b, origin, blocked) {
  const [across, down] = [Math.sign(b.left - a.left) || 1, Math.sign(b.top - a.top)];
  const sideways = level(a, b) || b.left > a.right;
  const [leave, enter] = blocked ? [[0, 1], [0, -1]] : Array(2).fill(sideways ? [across, 0] : [0, down]);
  const side = (box, [dx, dy], sign) => [
    box.left - origin.left + (box.width * (1 + sign * dx)) / 2,
    box.top - origin.top + (box.height * (1 + sign * dy)) / 2,
  ];
  const [[x1, y1], [x2, y2], [dx, dy]] = [side(a, leave, 1), side(b, enter, -1), enter];
  const bend = blocked ? 10 : sideways ? Math.abs(x2 - x1) / 2 : Math.max(Math.abs(y2 - y1) / 2, 14);
  const barb = (hand) => `M${x2 - 4 * dx + hand * 3 * dy},${y2 - 4 * dy + hand * 3 * dx}L${x2},${y2}`;
  return `M${x1},${y1}C${x1 + leave[0] * bend},${y1 + leave[1] * bend} ${x2 - dx * bend},${y2 - dy * bend} ${x2},${y2}${barb(1)}${barb(-1)}`;
}

export function showTraffic({ layout: version, time, counts, values }) {
  standings = values ?? {};
  if (!counts || program(version) !== program(layout.version)) [latest, rates] = [null, new Rates()];
  else if (time !== latest?.time) {
    latest = { time, ...counts };
    rates.add(time, counts.handled);
  }
  const waiting = latest?.waiting.reduce((sum, n) => sum + n, 0);
  const facts = [counted(layout.components.length, "component"), latest && `${compact(waiting)} waiting`, latest && `${bytes(latest.stored_bytes)} stored`];
  setText(byId("graph-summary"), facts.filter(Boolean).join(" · "));
  paint();
}

const rateOf = (c) => (status.majority ? rates.of(c) : 0);

const readers = (source, among = [...layout.components.keys()]) => among.filter((c) => layout.components[c].from?.includes(source));

function paint() {
  const troubled = new Set(status?.troubles.map((t) => t.component));
  const near = new Set(picked === null ? [] : [...(layout.components[picked].from ?? []), ...readers(picked)]);
  chips.forEach((chip, c) => {
    const rate = rateOf(c);
    setText(chip.rate, rate ? perSecond(rate) : "");
    setText(chip.backlog, latest?.waiting[c] ? `${compact(latest.waiting[c])} waiting` : "");
    chip.element.classList.toggle("troubled", troubled.has(layout.components[c].name));
    chip.element.classList.toggle("picked", c === picked);
    chip.element.classList.toggle("near", near.has(c));
    for (const { path, to } of chip.wires) {
      path.classList.toggle("busy", rate > 0 && rateOf(to) > 0);
      path.classList.toggle("picked", c === picked || to === picked);
    }
  });
  describe();
}

function pick(c) {
  picked = c;
  paint();
}

const explain = (name) => showWhy(name, async (query) => {
  const { traces, components } = await (await call(`/v1/why/${encodeURIComponent(name)}?${query}`)).json();
  return { ...traces, standings: query.has("before") ? [] : components.filter((component) => component.why) };
});

function describe() {
  const detail = byId("detail");
  detail.hidden = picked === null;
  if (picked === null) return;
  const { name, kind, host, from = [], needs = [] } = layout.components[picked];
  const number = (n) => n?.toLocaleString("en");
  const names = (list) => list.slice(0, 12).map((c) => layout.components[c].name).join(", ") + (list.length > 12 ? ", …" : "");
  const facts = [
    ["Kind", kind],
    [host && halted(host) ? "Last ran on" : "Runs on", host],
    ["Refused", layout.refusals?.find((refusal) => refusal.components.includes(picked))?.reason],
    ["Value", standings[name]?.text],
    ["Timer", standings[name]?.due && when(standings[name].due)],
    ["Values stop", standings[name]?.why],
    ["Needs", needs.join(", ")],
    ["Reads", names(from)],
    ["Read by", names(readers(picked))],
    ["Handled", number(latest?.handled[picked])],
    ["Failed", number(latest?.failed[picked] || undefined)],
    ["Rate", rateOf(picked) ? perSecond(rateOf(picked)) : "quiet"],
    ["Waiting", number(latest?.waiting[picked])],
    ["Kept for a reader", number(latest?.unacknowledged[picked] || undefined)],
  ].filter(([, fact]) => fact);
  redraw(detail, name, () => [el("div.heading", el("h3", name), button("Why?", () => explain(name)), button("Close", () => pick(null))), el("dl")]);
  redraw(detail.lastChild, facts, () => facts.flatMap(([label, fact]) => [el("dt", label), el("dd", fact)]));
}

byId("search").oninput = () => {
  limit = pageSize;
  if (layout) draw();
};
byId("more").onclick = () => {
  limit += pageSize;
  draw();
};
new ResizeObserver(wire).observe(graph);
