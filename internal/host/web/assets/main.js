// Polls the host, and passes what it hears to the parts of the page.

import { notice } from "./dock.js";
import { byId, setText, whileHidden } from "./dom.js";
import { showGraph, showTraffic } from "./graph.js";
import { showHome } from "./home.js";
import { showAttention, showDevices, showDisplays, showMembers, showSilence, showTimeline, showVerdict, showWait } from "./panels.js";
import { beScreen } from "./screen/screen.js";
import { showInputs } from "./send.js";
import { body as bodyPrefix, call, mayVouch, Refusal, showSignedOut, SignedOut, signIn, signOut, stay } from "./session.js";
import { showAddress, showStops } from "./stops.js";
import { showVouch } from "./wait.js";

const home = `/?body=${encodeURIComponent(bodyPrefix)}`;
let layout = null;
let pulse = null;
// heard is when the pulse was asked for. It counts as old once the next is overdue by this many milliseconds.
let heard = 0;
const overdue = 2500;

async function poll() {
  const asked = Date.now();
  const response = await call("/v1/page/pulse");
  const next = await response.json();
  if (next.layout !== layout?.version) layout = await (await call("/v1/page/layout")).json();
  [pulse, heard] = [next, asked];

  const name = layout.program || "Bodyline";
  document.title = name;
  setText(byId("title"), name);
  const { body, epoch, host } = pulse.status;
  const watching = response.headers.get("Bodyline-Role") === "watch";
  setText(byId("subtitle"), `Body ${body.slice(0, 12)} · epoch ${epoch} · seen from ${host}${watching ? " · view only" : ""}`);
  byId("main").hidden = byId("sign-out").hidden = false;
  byId("main").classList.remove("stale");
  notice("");
  if (response.headers.get("Bodyline-Screen") === "true") void beScreen();
  showVerdict(layout, pulse);
  showMembers(layout, pulse.status);
  showVouch(pulse.status, mayVouch(response));
  showStops(pulse.status);
  showAddress(pulse.status);
  showAttention(pulse);
  showHome(layout, pulse.values, !watching);
  showDisplays(pulse.displays);
  showInputs(layout, !watching);
  showDevices(pulse.devices);
  showGraph(layout, pulse.status);
  showTraffic(pulse);
  showTimeline(pulse.events ?? []);
  if (watching && pulse.status.majority) await stay();
}

// markIfOld does not wait for a poll to fail: that takes long, and a hidden tab makes none.
function markIfOld() {
  if (!pulse || Date.now() - heard < pulse.pace + overdue || byId("main").classList.contains("stale")) return;
  byId("main").classList.add("stale");
  showWait(pulse.status, heard);
  notice(`Waiting for ${pulse.status.host}.`);
}

// rest waits for the next pulse, and for as long as nobody can see the tab.
async function rest() {
  await new Promise((resolve) => setTimeout(resolve, pulse?.pace ?? 1000));
  await whileHidden();
}

async function watch() {
  await signIn();
  for (; byId("signed-out").hidden; await rest()) {
    try {
      await poll();
    } catch (error) {
      if (!byId("signed-out").hidden) return;
      if (error instanceof SignedOut) throw error;
      if (error instanceof Refusal && error.status === 403) return location.replace(home); // A family member may see only that.
      byId("main").hidden = false;
      byId("main").classList.add("stale");
      showSilence(pulse?.status, heard);
      notice(`${pulse?.status.host ?? "This host"} is not answering.`);
    }
  }
}

byId("sign-out").onclick = () => signOut();
byId("to-home").setAttribute("href", home);
setInterval(markIfOld, 250);
document.addEventListener("visibilitychange", markIfOld);
watch().catch((error) => showSignedOut(error.message));
