// A Bodyline client for Node.js 18 or later, without dependencies. It moves between members by itself.
//
//     bodyline token issue script --role use --json > access.json
//     node bodyline.mjs access.json send readings '{"room": "hall", "tenths": 195}'
//     node bodyline.mjs access.json watch screen 1

import { createHash, randomUUID } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { request } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import { connect } from "node:tls";
import { fileURLToPath } from "node:url";

/** The Body turned a request down, and no other member would do better. */
export class Refused extends Error {}

export class Body {
  /** @param {{token: string, hosts: {pin: string, addrs?: string[]}[]}} access */
  constructor(access, patience = 30_000) {
    this.token = access.token;
    this.doors = access.hosts.flatMap(({ pin, addrs = [] }) => addrs.map((addr) => ({ addr, pin })));
    this.patience = patience;
  }

  /**
   * Saves values, in order. The sender's name makes it safe to repeat them at another member.
   * @param {string} name
   * @param {unknown[]} values
   */
  async send(name, ...values) {
    const path = `/v1/send/${encodeURIComponent(name)}?sender=${randomUUID()}&timeout=5s`;
    const text = values.map((value) => JSON.stringify(value) + "\n").join("");
    for (const deadline = Date.now() + this.patience; Date.now() < deadline; await this.#move()) {
      let saved = 0;
      for await (const { n, outcome, reason } of this.#lines("POST", path, text)) {
        if (outcome === "unknown") break;
        if (outcome !== "saved") throw new Refused(`value ${n}: ${reason}`);
        saved++;
      }
      if (saved === values.length) return;
    }
    throw new Error("no member gave an outcome, so the values may or may not be saved");
  }

  /**
   * Yields an output's deliveries after a sequence number, each once.
   * @param {string} name
   */
  async *watch(name, after = 0) {
    for (;; await this.#move()) {
      for await (const delivery of this.#lines("GET", `/v1/watch/${encodeURIComponent(name)}?after=${after}`)) {
        after = delivery.seq;
        yield delivery;
      }
    }
  }

  #move() {
    this.doors.push(...this.doors.splice(0, 1));
    return sleep(50);
  }

  /**
   * Yields one member's answer, until that member fails or is silent for 10 s.
   * @param {string} method
   * @param {string} path
   * @param {string} [content]
   */
  async *#lines(method, path, content) {
    const { addr, pin } = this.doors[0];
    const colon = addr.lastIndexOf(":");
    // Hosts are known by key, not by name, so the pin takes the place of the usual checks.
    const socket = connect({ host: addr.slice(0, colon).replace(/[[\]]/g, ""), port: Number(addr.slice(colon + 1)), rejectUnauthorized: false });
    socket.setTimeout(10_000, () => socket.destroy(new Error("silent")));
    try {
      await once(socket, "secureConnect");
      const key = socket.getPeerX509Certificate()?.publicKey.export({ type: "spki", format: "der" });
      if (!key || `sha256//${createHash("sha256").update(key).digest("base64")}` !== pin) return;
      const call = request({ method, path, headers: { Authorization: `Bearer ${this.token}` }, createConnection: () => socket });
      const [response] = await once(call.on("error", () => {}).end(content), "response");
      let rest = "";
      for await (const text of response.setEncoding("utf8")) {
        const lines = (rest + text).split("\n");
        rest = lines.pop() ?? "";
        for (const item of lines.map((line) => JSON.parse(line))) {
          if (!item.error) yield item;
          else if (!["unavailable", "busy"].includes(item.error.code)) throw new Refused(item.error.reason);
        }
      }
    } catch (error) {
      if (error instanceof Refused) throw error;
    } finally {
      socket.destroy();
    }
  }
}

if (process.argv[1] === fileURLToPath(import.meta.url)) {
  const [path, verb, name, ...rest] = process.argv.slice(2);
  const body = new Body(JSON.parse(readFileSync(path, "utf8")));
  if (verb === "send") {
    await body.send(name, ...rest.map((text) => JSON.parse(text)));
  } else {
    let left = Number(rest[0] ?? Infinity);
    for await (const delivery of body.watch(name)) {
      console.log(JSON.stringify(delivery));
      if (--left === 0) break;
    }
  }
}
