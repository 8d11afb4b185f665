// Estimates each component's rate from the moments at which its count changed. A fixed window
// would hold one value of a slow stream or none, and so could not tell one a minute from ten.

// A rate rests on at least this many milliseconds and this many values, or failing that on this many changes.
const leastSpan = 6000;
const leastValues = 60;
const mostChanges = 32;

export class Rates {
  #counts = null;
  #changes = new Map();
  #time = 0;

  add(time, counts) {
    if (time < this.#time) this.#changes.clear();
    counts.forEach((count, c) => {
      if (!this.#counts || count === this.#counts[c]) return;
      // After a silence, or a count that starts again, the earlier changes say nothing of the present.
      const changes = count > this.#counts[c] && !this.#lapsed(c) ? (this.#changes.get(c) ?? []) : [];
      changes.push({ time, count });
      while (changes.length > mostChanges || (changes.length > 2 && time - changes[1].time >= leastSpan && count - changes[1].count >= leastValues)) changes.shift();
      this.#changes.set(c, changes);
    });
    [this.#time, this.#counts] = [time, counts];
  }

  // of gives values a second, or 0 until a component has been seen to act twice.
  of(c) {
    const changes = this.#changes.get(c) ?? [];
    if (changes.length < 2 || this.#lapsed(c)) return 0;
    const [first, last] = [changes[0], changes.at(-1)];
    return ((last.count - first.count) * 1000) / (last.time - first.time);
  }

  #lapsed(c) {
    const changes = this.#changes.get(c) ?? [];
    if (changes.length < 2) return false;
    const last = changes.at(-1).time;
    return this.#time - last > (3 * (last - changes[0].time)) / (changes.length - 1);
  }
}
