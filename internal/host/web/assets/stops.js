// Says what would stop with each member, and where the Body's address is.

import { byId, el, redraw, series } from "./dom.js";

const named = 8;

const line = (what, why, ...remedy) => el("p", el("b", what), " ", el("span.quiet", `${why}. `, ...remedy));

function some({ names, why }) {
  const rest = names.slice(named);
  return el(
    "div",
    line(rest.length ? names.slice(0, named).join(", ") : series(names), why, "Give a second host what that needs, with ", el("code", "bodyline offer"), ", ", el("code", "secret"), " or ", el("code", "folder"), "."),
    rest.length && el("details", el("summary", `and ${rest.length} more`), rest.join(", ")),
  );
}

function inWords({ majority, address, mqtt, components = [] }) {
  return [
    majority && line("Everything", "the majority goes with it", "Keep three hosts with storage running; ", el("code", "bodyline invite"), " adds one."),
    address && line("The Body's address", "no other host can take it", el("code", "bodyline status"), " says what the others lack."),
    mqtt && line("MQTT", "for the devices that connect to it", "Give them an address that follows a live host, with ", el("code", "bodyline set address"), "."),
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
