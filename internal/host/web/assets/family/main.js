// The family's page: asks for the values again and again, and keeps a tile for each thing in each room.

/** @import { Board, Sight } from "../../types.js" */
import { notice } from "../dock.js";
import { arrange, byId, el, fieldById, series, setText, whileHidden } from "../dom.js";
import { beScreen } from "../screen/screen.js";
import { body, continueAt, keepSight, keptSight, pasteLink, showSignedOut, SignedOut, signIn, signOut, stay } from "../session.js";
import { allOrigins, ask, callHost, host, identity, members, originsOf, sleep, untilHurried } from "./reach.js";
import { checkSpares, showNoneReady } from "./spares.js";
import { TileView } from "./tile.js";
import { moment } from "./words.js";

// A page with more tiles than this gets a search.
const few = 24;
// The values count as old once the next are overdue by this many milliseconds.
const overdue = 2500;

/** @type {Board | null} */
let board = null;
/** @type {Sight | null} */
let latest = null;
/** @type {Map<string, TileView>} */
let views = new Map();
/** @type {Map<string, {section: HTMLElement, grid: HTMLElement}>} */
let rooms = new Map();
let [laidOut, hostsChecked, heard, pace] = ["", "", 0, 1000];

// layOut keeps the tiles that a deploy has left alone, with whatever has been typed in them.
/** @param {Board} board @param {boolean} maySend @param {boolean} seesAll */
function layOut({ name, tiles }, maySend, seesAll) {
  document.title = name ? name[0].toUpperCase() + name.slice(1) : "Home";
  setText(byId("title"), document.title);
  const before = views;
  views = new Map(
    tiles.map((tile) => {
      const key = JSON.stringify([tile, maySend, seesAll]);
      return [key, before.get(key) ?? new TileView(tile, maySend, seesAll)];
    }),
  );
  before.forEach((view, key) => views.has(key) || view.close());
  rooms = new Map([...new Set(tiles.map((tile) => tile.room ?? ""))].map((name) => [name, rooms.get(name) ?? room(name)]));
  rooms.forEach(({ grid }, name) => arrange(grid, [...views.values()].filter(({ tile }) => (tile.room ?? "") === name).map((view) => view.element)));
  arrange(byId("rooms"), [...rooms.values()].map(({ section }) => section));
  byId("find").hidden = tiles.length <= few && !fieldById("find").value;
  filter();
}

/** @param {string} name */
function room(name) {
  const grid = el("div.tiles");
  return { grid, section: el("section", name && el("h2", name), grid) };
}

function filter() {
  const words = fieldById("find").value.toLowerCase().split(/\s+/);
  for (const { tile, element } of views.values()) element.hidden = !words.every((word) => `${tile.room ?? ""} ${tile.label} ${tile.name}`.toLowerCase().includes(word));
  byId("nothing").hidden = views.size ? [...views.values()].some((view) => !view.element.hidden) : !byId("screen").hidden;
  setText(byId("nothing"), views.size ? "Nothing matches." : "There is nothing to show yet.");
}

/** @param {Sight} sight @param {number} asked */
function show({ board, role, visitor, values }, asked) {
  const maySend = role !== "watch" && !visitor;
  if (laidOut !== `${board.version} ${maySend} ${role}`) {
    laidOut = `${board.version} ${maySend} ${role}`;
    layOut(board, maySend, role !== "family");
  }
  byId("main").hidden = false;
  byId("to-hosts").hidden = role === "family";
  const byTile = new Map(Object.entries(values));
  views.forEach((view) => view.update(byTile.get(view.tile.name) ?? { unknown: asked === -Infinity }, asked));
}

// recall returns what the page last showed, even before a reload, and makes that the time when it last heard.
/** @param {string} [version] @returns {Sight | null} */
function recall(version) {
  /** @type {Sight | null} */
  const sight = latest ?? keptSight();
  if (!sight || (version && sight.board.version !== version)) return null;
  heard = sight.at;
  return sight;
}

/** @param {import("../../types.js").Entrance[]} suspects */
function switchOn(suspects) {
  const names = suspects.filter((member) => member.holds).map((member) => member.name);
  return names.length ? ` Check that ${series(names)} ${names.length > 1 ? "are" : "is"} switched on.` : "";
}

// silence says no more than the browser knows. It cannot tell a host that is off from one whose certificate it has not been allowed.
function silence() {
  if (!navigator.onLine) return "This device is not on a network, and reaches no host.";
  if (members.length < 2) return `The house is not answering.${switchOn(members)}`;
  const name = members.find((member) => originsOf(member).includes(host.origin))?.name ?? "This page's host";
  return `${name} is not answering, and this browser reaches no other host. The house may be carrying on: allow another at the foot of this page.`;
}

async function poll() {
  const [asked, askedAt] = [performance.now(), Date.now()];
  const { moment: now, role, visitor, screen } = await ask();
  if (screen) void beScreen();
  if (now.board !== board?.version) board = /** @type {Board} */ (await (await callHost("tiles")).json());
  if (now.board !== board.version) return; // A deploy came in between.
  const hosts = JSON.stringify([host.origin, members]);
  if (hostsChecked !== hosts) checkSpares();
  [hostsChecked, pace] = [hosts, now.pace];
  const sight = { board, role, visitor, values: now.values ?? {}, at: askedAt };
  if (!now.values) {
    show({ ...sight, values: recall(board.version)?.values ?? {} }, -Infinity);
    return markOld(`The house has stopped, because too few of its hosts are running.${switchOn(members.filter((member) => member.away))}`);
  }
  show((latest = sight), asked);
  heard = askedAt;
  byId("main").classList.remove("stale");
  notice("");
  if (visitor) await stay();
}

/** @param {string} cause */
function markOld(cause) {
  byId("main").classList.add("stale");
  notice(heard ? `${cause} This is how it was at ${moment(heard)}.` : cause);
}

// markIfOld does not wait for a poll to fail: that takes long, and a hidden tab makes none.
function markIfOld() {
  if (heard && Date.now() - heard > pace + overdue && !byId("main").classList.contains("stale")) markOld("Waiting for the house.");
}

async function watch() {
  await signIn();
  while (byId("signed-out").hidden) {
    const hurried = untilHurried();
    try {
      await poll();
    } catch (error) {
      if (!byId("signed-out").hidden) return;
      if (error instanceof SignedOut) throw error;
      const sight = !laidOut && recall();
      if (sight) show(sight, -Infinity);
      if (error instanceof AggregateError) showNoneReady();
      hostsChecked = "";
      markOld(silence());
    }
    await Promise.race([hurried, sleep(pace)]);
    await whileHidden();
  }
}

function keepFiles() {
  const address = "/worker.js";
  const trusted = window.trustedTypes?.createPolicy("worker", { createScriptURL: () => address }).createScriptURL(address);
  navigator.serviceWorker?.register(trusted ?? address).catch(() => {}); // It is refused for a certificate that drew a warning.
}

byId("to-hosts").setAttribute("href", `/hosts?body=${encodeURIComponent(body)}`);
byId("to-hosts").onclick = (event) => {
  if (host.origin === location.origin) return;
  event.preventDefault(); // The page's own host was lost.
  continueAt(new URL(host.origin).host, identity, "/hosts");
};
byId("find").oninput = filter;
byId("sign-out").onclick = () => confirm("Sign out? Signing in again takes a new QR code or link.") && signOut(allOrigins());
byId("paste").onsubmit = (event) => {
  event.preventDefault();
  pasteLink(fieldById("link").value);
};
byId("spares").ontoggle = checkSpares;
// A key that is held down would flip a switch again and again.
byId("rooms").addEventListener("keydown", (event) => event.repeat && event.key === "Enter" && event.preventDefault());
document.addEventListener("visibilitychange", () => {
  if (document.hidden && latest && byId("signed-out").hidden) keepSight(latest);
  markIfOld();
  if (!document.hidden && heard) checkSpares();
});
setInterval(markIfOld, 250);
keepFiles();
watch().catch((error) => showSignedOut(error.message));
