// A Bodyline client for Node.js 18 or later, without dependencies. It moves between members by itself.
//
//     bodyline token issue script --role use --json > access.json
//     node bodyline.mjs access.json send readings '{"room": "hall", "tenths": 195}'
//     node bodyline.mjs access.json watch screen 1

import { createHash, randomUUID } from "node:crypto";
import { once } from "node:events";
import { existsSync, readFileSync, realpathSync } from "node:fs";
import { request } from "node:http";
import { Readable } from "node:stream";
import { setTimeout as sleep } from "node:timers/promises";
import { connect } from "node:tls";
import { fileURLToPath } from "node:url";

/** The Body turned a request down, and no other member would do better. */
export class Refused extends Error {}

/** @typedef {{addr: string, pin: string}} Door */

/**
 * Cuts a request up, since only a write that has ended tells a socket that it is not idle.
 * @param {Buffer} bytes
 */
function* pieces(bytes) {
  for (let at = 0; at < bytes.length; at += 65_536) yield bytes.subarray(at, at + 65_536);
}

/** Tells when a refusal is final. One member may be out of date, cut off or removed. */
class Refusals {
  /** @param {number} members */
  constructor(members) {
    this.needed = Math.min(members, 2);
    /** @type {Set<Door>} */
    this.doors = new Set();
  }

  /**
   * It takes a second member, or a round in which no other answered. A denial always takes the second.
   * @param {Door} door
   * @param {string} code
   */
  final(door, code) {
    const again = this.doors.has(door);
    this.doors.add(door);
    return new Set([...this.doors].map(({ pin }) => pin)).size >= this.needed || (again && code !== "denied");
  }
}

// These errors say nothing about the request.
const passing = ["unavailable", "busy"];
// A list is sent in parts of at most this many values. A part ends sooner once it has this many characters.
const [partValues, partSize] = [1000, 1 << 16];

/**
 * Says what became of the values up to the end of a part.
 * @param {string[]} fates the outcomes of that part
 * @param {number} first how many values came before it
 */
function account(fates, first) {
  const list = (/** @type {string} */ label, /** @type {string[]} */ kinds) => {
    const numbers = fates.flatMap((fate, i) => (kinds.includes(fate) ? [first + i + 1] : []));
    return numbers.length ? `; ${label}: ${numbers.join(", ")}` : "";
  };
  return `${list("not saved", ["refused", "lost"])}${list("unknown", ["unknown"])}; all others up to ${first + fates.length} were saved`;
}

// JSON.parse rounds whole numbers above 2^53, so those pass through it as text with this mark.
const mark = randomUUID();

/**
 * Reads JSON, with a BigInt for each 64-bit whole number that a Number could not hold.
 * @param {string} text
 */
export function parse(text) {
  if (!/\d{16}/.test(text)) return JSON.parse(text);
  const large = (/** @type {string} */ token) => /^-?\d{16,19}$/.test(token) && !Number.isSafeInteger(Number(token)) && BigInt.asIntN(64, BigInt(token)) === BigInt(token);
  let quoted = false;
  const marked = text.replace(/\\.|"|-?\d[\d.eE+-]*/g, (token) => {
    if (token === '"') quoted = !quoted;
    return !quoted && large(token) ? `"${mark}${token}"` : token;
  });
  return JSON.parse(marked, (_, value) => (typeof value === "string" && value.startsWith(mark) ? BigInt(value.slice(mark.length)) : value));
}

/**
 * Writes JSON, BigInts included. It throws for a number that JSON would turn into null.
 * @param {unknown} whole
 */
export function stringify(whole) {
  const text = JSON.stringify(whole, (_, value) => {
    if (typeof value === "number" && !Number.isFinite(value)) throw new RangeError(`JSON has no ${value}`);
    return typeof value === "bigint" ? `${mark}${value}` : value;
  });
  if (text === undefined) throw new TypeError(`JSON has no ${typeof whole}`);
  return text.replace(new RegExp(`"${mark}(-?\\d+)"`, "g"), "$1");
}

export class Body {
  #latest = 0;

  /** @param {{token: string, hosts: {pin: string, addrs?: string[]}[]}} access */
  constructor(access, patience = 30_000) {
    this.token = access.token;
    // Every member's first address comes before any second one, so that a silent member is waited for once.
    this.doors = access.hosts.flatMap(({ pin, addrs }) => (addrs ?? []).map((addr, rank) => ({ addr, pin, rank }))).sort((a, b) => a.rank - b.rank);
    this.members = new Set(this.doors.map(({ pin }) => pin)).size;
    this.patience = patience;
  }

  /**
   * Saves values, in order. Give a whole number above 2^53 as a BigInt.
   * @param {string} name
   * @param {unknown[]} values
   */
  async send(name, ...values) {
    await this.sendJSON(name, values.map(stringify));
  }

  /**
   * Saves values that are given as JSON, in order.
   * @param {string} name
   * @param {string[]} texts
   */
  async sendJSON(name, texts) {
    for (const text of texts) JSON.parse(text); // Only to check it, since reading may round a number.
    for (let [first, end, size] = [0, 1, 0]; end <= texts.length; end++) {
      size += texts[end - 1].length;
      if (end - first < partValues && size < partSize && end < texts.length) continue;
      await this.#save(name, texts, first, end);
      [first, size] = [end, 0];
    }
  }

  /**
   * Saves one part. In a long request, a member could refuse some values and save later ones, which would lose the first.
   * @param {string} name
   * @param {string[]} texts
   * @param {number} first
   * @param {number} end
   */
  async #save(name, texts, first, end) {
    const before = first ? `; the first ${first} were saved` : "";
    const after = end < texts.length ? `; none after ${end} was sent` : "";
    // The sender's name makes it safe to repeat the values at another member. With ~, it is not kept for good.
    const path = `/v1/send/${encodeURIComponent(name)}?sender=~${randomUUID()}&timeout=5s`;
    const content = texts.slice(first, end).map((text) => text.replaceAll("\n", "\t") + "\n").join("");
    const refusals = new Refusals(this.members);
    let [deadline, unsure, most, why] = [Date.now() + this.patience, false, 0, "no member answered"];
    for await (const door of this.#doors()) {
      let [saved, bad] = [0, /** @type {any} */ (null)];
      const fates = Array(end - first).fill("unknown");
      for await (const item of this.#lines(door, "POST", path, content)) {
        if (item.outcome) fates[item.n - 1] = item.outcome;
        if (item.outcome === "saved") saved++;
        else if ((bad ??= item).outcome === "unknown") break;
      }
      if (saved === end - first) return;
      if (saved > most) [most, deadline] = [saved, Date.now() + this.patience];
      if (["refused", "lost"].includes(bad?.outcome)) {
        [why, unsure] = [`value ${first + bad.n}: ${bad.reason}`, true];
        if (refusals.final(door, "rejected")) throw new Refused(why + account(fates, first) + after);
      } else if (bad?.error && !saved && !bad.error.unsure) {
        why = bad.error.reason;
        if (!passing.includes(bad.error.code) && refusals.final(door, bad.error.code)) throw new Refused(why + before + (unsure ? "; some values may have been saved by an earlier try" : "") + after);
      } else {
        unsure = true;
      }
      if (Date.now() > deadline) throw new Error(`the values may or may not be saved: ${why}${before}${after}`);
    }
  }

  /**
   * Yields an output's deliveries after one's seq and stream, each once. A whole number above 2^53 is a BigInt.
   * @param {string} name
   */
  async *watch(name, after = 0, stream = "") {
    const refusals = new Refusals(this.members);
    for await (const door of this.#doors()) {
      for await (const item of this.#lines(door, "GET", `/v1/watch/${encodeURIComponent(name)}?after=${after}&stream=${encodeURIComponent(stream)}`)) {
        if (!item.error) {
          [after, stream] = [item.seq, item.stream ?? ""];
          refusals.doors.clear();
          yield item;
        } else if (!passing.includes(item.error.code) && refusals.final(door, item.error.code)) {
          throw new Refused(item.error.reason);
        }
      }
    }
  }

  /** Goes round the members from the one last tried. Each call has a round of its own. */
  async *#doors() {
    for (let turn = this.#latest; ; turn++, await sleep(50)) {
      this.#latest = turn % this.doors.length;
      yield this.doors[turn % this.doors.length];
    }
  }

  /**
   * Yields one member's answer, until that member fails or is silent for 10 s.
   * @param {Door} door
   * @param {string} method
   * @param {string} path
   * @param {string} [content]
   */
  async *#lines({ addr, pin }, method, path, content) {
    // An address at a relay is LABEL@HOST:PORT, and the label goes in the server's name.
    const [at, colon] = [addr.indexOf("@"), addr.lastIndexOf(":")];
    const [host, servername] = [addr.slice(at + 1, colon).replace(/[[\]]/g, ""), at < 0 ? undefined : `${addr.slice(0, at)}.invalid`];
    // Hosts are known by key, not by name, so the pin takes the place of the usual checks.
    const socket = connect({ host, servername, port: Number(addr.slice(colon + 1)), rejectUnauthorized: false });
    socket.setTimeout(10_000, () => socket.destroy(new Error("silent")));
    try {
      await once(socket, "secureConnect");
      const key = socket.getPeerX509Certificate()?.publicKey.export({ type: "spki", format: "der" });
      if (!key || `sha256//${createHash("sha256").update(key).digest("base64")}` !== pin) return;
      const bytes = Buffer.from(content ?? "");
      // The pulse adds empty lines to an idle watch.
      const headers = { Authorization: `Bearer ${this.token}`, "Bodyline-Pulse": "true", "Content-Length": bytes.length };
      const call = request({ method, path, headers, createConnection: () => socket });
      const [response] = await once(Readable.from(pieces(bytes)).pipe(call.on("error", () => {})), "response");
      let rest = "";
      for await (const text of response.setEncoding("utf8")) {
        const lines = (rest + text).split("\n");
        rest = lines.pop() ?? "";
        for (const line of lines) if (line) yield parse(line);
      }
    } catch {
      // The caller goes on to the next member.
    } finally {
      socket.destroy();
    }
  }
}

const script = process.argv[1] ?? "";
if (existsSync(script) && realpathSync(script) === realpathSync(fileURLToPath(import.meta.url))) {
  const [path, verb, name, ...rest] = process.argv.slice(2);
  const body = new Body(JSON.parse(readFileSync(path, "utf8")));
  if (verb === "send") {
    await body.sendJSON(name, rest);
  } else {
    let left = Number(rest[0] ?? Infinity);
    for await (const delivery of body.watch(name)) {
      console.log(stringify(delivery));
      if (--left === 0) break;
    }
  }
}
