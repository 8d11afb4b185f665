// The search of the operator's view, which narrows the cards and the graph alike.

import { fieldById } from "./dom.js";

export const query = () => fieldById("search").value.trim().toLowerCase();

export const matches = (text) => (component) => text.split(/\s+/).every((word) => ["name", "kind", "host"].some((key) => component[key]?.toLowerCase().includes(word)));

export function clearSearch() {
  fieldById("search").value = "";
  fieldById("search").dispatchEvent(new Event("input"));
}
