# A child's screen showed the alarm that was hidden from that child

**Found by** an independent tester (a model), in Chromium.

**How it showed.** A tile had `seen_by = ["mum"]`, and a `display` read the same component. With only a child's screen open, the value showed there and counted as delivered.

**Cause.** A screen was kept only from a display whose own tile was hidden.

| Option | Why it lost or won |
|---|---|
| `check` refuses the program | Stored programs would go on leaking, and the owner may want that display for mum. |
| Hide a display that reads a hidden component directly | A `map` that words the alarm would get past it. |
| **Hide it if anything upstream is hidden, unless it has a tile** | "Why?" has the same rule. A tile is the owner's word on who may see it. |

**Cost.** A doorbell behind a gate that a hidden variable opens leaves the child's screen too, until it gets a tile.

**Test.** `TestAScreenGetsNoDisplayOfWhatIsHiddenFromIt`.
