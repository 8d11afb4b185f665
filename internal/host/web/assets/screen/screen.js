// Makes this tab a screen of the Body while it is visible: takes the values of its displays, and confirms each once it is drawn.

/** @import { ScreenLine } from "../../types.js" */
import { byId, whileHidden } from "../dom.js";
import { ask, host, sleep } from "../family/reach.js";
import { call, Refusal, SignedOut } from "../session.js";
import { draw, drawEarlier, hold, say } from "./cards.js";

// The tab calls its host this often, in milliseconds. What it hears is current only for the lease after a call that was answered.
// The host waits longer than that before it gives the tab up.
const [beat, lease] = [1000, 3000];
const [quickRetry, slowRetry] = [100, 1000];

// A frame comes only while the browser draws the page.
const frame = () => new Promise(requestAnimationFrame);

// One clock stands still while the device sleeps, and the other can be set back.
const now = () => [performance.now(), Date.now()];

// linesOf calls dead if nothing comes for the lease. The host writes at every beat, and the tab's calls go by another connection.
/** @param {Response} response @param {() => void} dead @returns {AsyncGenerator<ScreenLine>} */
async function* linesOf(response, dead) {
  const reader = /** @type {ReadableStream} */ (response.body).pipeThrough(new TextDecoderStream()).getReader();
  const read = () => {
    const silence = setTimeout(dead, lease);
    return reader.read().finally(() => clearTimeout(silence));
  };
  let begun = "";
  for (let piece = await read(); !piece.done; piece = await read()) {
    const lines = piece.value.split("\n");
    lines[0] = begun + lines[0];
    begun = lines.pop() ?? "";
    for (const line of lines) yield JSON.parse(line);
  }
}

// serve is one session with one host. It returns or throws when that is over.
/** @param {string} origin */
async function serve(origin) {
  const over = new AbortController();
  const { signal } = over;
  const end = () => over.abort();
  const ended = new Promise((resolve) => signal.addEventListener("abort", resolve));
  let [path, answered] = [`${origin}/v1/page/screen`, now()];
  const isCurrent = () => {
    if (document.hidden || now().some((time, i) => time - answered[i] > lease)) end();
    return !signal.aborted;
  };
  const watchdog = setInterval(isCurrent, 100);
  signal.addEventListener("abort", () => hold([]));
  for (const event of ["visibilitychange", "freeze"]) document.addEventListener(event, end, { signal });
  addEventListener("pagehide", end, { signal });

  /** @param {{tenure?: number, seq?: number}} shown */
  async function tell(shown) {
    if (!isCurrent()) return;
    const asked = now();
    const { majority } = await (await call(path, { method: "POST", body: JSON.stringify(shown), signal })).json();
    if (isCurrent() && asked[0] > answered[0]) answered = asked;
    if (majority) return;
    await ask().catch(() => {});
    if (host.origin !== origin) end();
  }
  async function keepCalling() {
    while (!signal.aborted) await sleep(beat).then(frame).then(() => tell({}));
  }

  try {
    for await (const { session, name, held, tenure = 0, values, earlier } of linesOf(await call(path, { signal, patience: Number.MAX_SAFE_INTEGER }), end)) {
      if (!isCurrent()) break;
      if (session) {
        path += `/${session}`;
        say(`This is the screen “${name}”.`);
        keepCalling().catch(end);
      }
      if (held) hold(held);
      if (earlier) await drawEarlier(tenure, earlier);
      if (!values) continue;
      await draw(tenure, values);
      // The second frame begins once the first has been painted.
      const painted = frame().then(frame);
      painted.then(() => tell({ tenure, seq: values.at(-1)?.seq })).catch(end);
      await Promise.race([painted, ended]); // The next value may scroll these out of sight.
    }
  } catch (error) {
    if (!signal.aborted) throw error;
  } finally {
    clearInterval(watchdog);
    end();
  }
}

let started = false;

export async function beScreen() {
  if (started) return;
  started = true;
  byId("screen").hidden = false;
  while (byId("signed-out").hidden) {
    await whileHidden();
    try {
      await ask();
      await serve(host.origin);
      say("This screen is not in touch with the house.");
      await sleep(quickRetry);
    } catch (error) {
      if (error instanceof SignedOut) return;
      say(error instanceof Refusal ? `This screen cannot open: ${error.message}.` : "This screen is not in touch with the house.");
      await sleep(error instanceof Refusal || error instanceof AggregateError ? slowRetry : quickRetry);
    }
  }
}
