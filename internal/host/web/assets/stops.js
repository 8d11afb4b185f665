// Says what would stop with each member, and where the Body's address is.

import { byId, el, redraw, series } from "./dom.js";

const named = 8;

const line = (what, why) => el("p", el("b", what), " ", el("span.quiet", why));

function some({ names, why }) {
  const shown = names.length > named ? [...names.slice(0, named), `${names.length - named} more`] : names;
  return line(series(shown), why);
}

function inWords({ majority, address, mqtt, components = [] }) {
  return [
    majority && line("Everything", "the majority goes with it"),
    address && line("The Body's address", "no other host can take it"),
    mqtt && line("MQTT", "for the devices that connect to it"),
    ...components.map(some),
  ];
}

export function showStops({ members, stops_unknown: unknown }) {
  if (unknown) return; // The next pulse will know.
  const needed = members.filter((member) => member.stops).map(({ name, stops }) => ({ name, stops }));
  byId("stops").hidden = !needed.length;
  redraw(byId("stops"), needed, () => [el("h2", "What stops if a host is lost"), el("dl", needed.flatMap(({ name, stops }) => [el("dt", el("bdi", name)), el("dd", inWords(stops))]))]);
}

export function showAddress({ address }) {
  byId("address").hidden = !address;
  redraw(byId("address"), [address], () => {
    if (!address) return [];
    const where = (host) => (host ? [" is on ", el("bdi", host), ". "] : " is on no host. ");
    const heirs = address.members.filter((member) => member.able && member.name !== (address.owner || address.answers)).map((member) => member.name);
    return [
      el("h2", "Address for devices"),
      el(
        "p",
        address.ip && [el("code", address.ip.split("/")[0]), where(address.owner)].flat(),
        (!address.ip || address.answers) && [el("code", address.name), where(address.answers)].flat(),
        heirs.length ? ["It can move to ", el("bdi", series(heirs)), "."] : "No other host in reach can take it.",
      ),
    ];
  });
}
