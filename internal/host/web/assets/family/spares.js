// Shows which hosts this browser could move to. It uses one that signs its own certificate only once its owner has allowed that.

import { button, byId, counted, el, redraw, setText } from "../dom.js";
import { continueAt } from "../session.js";
import { address, askAt, identity, members, originsOf } from "./reach.js";

const candidates = () => members.map((member) => ({ name: member.name, origins: originsOf(member), ready: false })).filter(({ origins }) => origins.length);

// A check can take seconds, so only the latest counts.
let checks = 0;

export async function checkSpares() {
  const turn = ++checks;
  const hosts = await Promise.all(candidates().map(async (host) => ({ ...host, ready: await Promise.any(host.origins.map(askAt)).then(() => true, () => false) })));
  if (turn === checks) draw(hosts);
}

export function showNoneReady() {
  checks++;
  draw(candidates());
}

/** @param {ReturnType<typeof candidates>} hosts */
function draw(hosts) {
  const ready = hosts.filter((host) => host.ready).length;
  byId("spares").hidden = hosts.length < 2;
  byId("spares").classList.toggle("warn", ready < 2);
  setText(byId("spares-summary"), ready < 2 ? "Keep this page working when a host fails" : `This page can use ${counted(ready, "host")}`);
  const allow = (/** @type {string} */ origin) => Object.assign(el("a.plain", "Allow"), { href: `${origin}/page/allowed.html`, target: "_blank" });
  redraw(byId("spares-list"), [hosts, address], () => [
    ready < hosts.length && el("p.quiet", "Allow each host that is switched on, and accept the browser's warning about its certificate."),
    el("ul", hosts.map((host) => el("li", el("bdi", host.name), host.ready ? el("span.ready", "Ready") : allow(host.origins[0])))),
    address && address !== location.hostname && el("ul", el("li", el("p", `Put the page at ${address} on your home screen. That opens whichever host is up.`), button("Open", () => continueAt(`${address}:${location.port}`, identity)))),
  ]);
}
