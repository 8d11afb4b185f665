# The page: polling, one-use links, and rows

**The page polls one shared scene, signs in by a one-use link, and draws a row for each connected set of components.**

## Getting data to a tab

A forgotten tab must cost nothing, so the page polls and no stream was tried. The API's own reports were the obvious thing to poll.
Timed from Chromium against five idle hosts, on a heavily loaded 32-core machine (medians of 21; of 5 for a refresh):

| Each poll, for each tab | 200 components | 10,000 components |
|---|---|---|
| `status`, `plan` and `traffic` | 19 ms, 45 kB | 77 ms, 2.2 MB |
| a shared `pulse` of three arrays, with names in a separate `layout` | 8 ms, 4.6 kB | 4 ms, 65 kB |
| the same, when it is the one that refreshes | 9 ms | 36 ms |

What remains is the question about traffic (46 ms by itself through the API), which crosses from the leader as a JSON map. The page asks
it less often as programs grow. Counts in program order would be the real cure.

## Signing in

A token in a link stays in the browser's history, so the link holds a one-use pass. Trading it for a Body token gave listing, revoking and
use at other members for nothing, but needs a majority, which is when the page matters least. So without one the pass becomes an
hour's visit that only the one host knows. Cookies were ruled out: they ignore ports, and `up` puts five hosts on one address.

## Drawing

A row for each connected set of components, crossed with a column for each host, keeps every wire inside its row, and the browser
does the layout. It reads well for many small automations. It is poor for one dense graph: with 60 randomly joined components, only
picking one shows its wires clearly. At first a wire ran behind the chips between its ends, which would make a fan-out look like a chain; it now dips under them.

## Metrics and memory

Resident memory of a host without storage in a Body of 200 components, medians, in KiB. Single processes differ by up to 3,000.

| Library | Processes | Without page and metrics | With | After ten scrapes |
|---|---|---|---|---|
| Prometheus client, a registry for each scrape | 10 | 37,194 | 37,408 | 38,904 (5 processes) |
| VictoriaMetrics/metrics, no registry | 10 | 37,116 | 37,550 | 38,320 (5 processes) |
| the same, again | 24 | 36,944 | 37,780 | 550 more in the same process |

Ten `status` requests add 610 in the same way, so a scrape costs what any request does. The two libraries cannot be told apart
through the noise. The full client was free at rest only because Pebble links it already; the light one did not depend on that, but
writes no help texts, so [the full one is used](trouble.md).

## What a tab costs

| Measured in Chromium, median | 200 components | 10,000 components |
|---|---|---|
| From opening the link to the graph (one run) | 0.40 s | 0.41 s |
| `layout`, fetched when the plan changes | 6.9 ms, 14 kB | 8.5 ms, 716 kB |
| `pulse`, shared | 8.2 ms, 4.6 kB | 4.3 ms, 65 kB |
| `pulse`, when it has to be refreshed | 8.6 ms | 36 ms |
| Time between refreshes, as set | 0.9 s | 4.8 s |

These are five idle hosts on loopback, on a 32-core AMD EPYC machine that was heavily loaded, so times under 10 ms are mostly noise.

```sh
go run ./cmd/bodylab program --seed 1 --size 10000 > /tmp/large.hcl
go test ./e2e/page -run TimeThePage -v -page.program /tmp/large.hcl
go test ./e2e/page -run TestThePage -screenshots /tmp     # the tests, in Chromium, leaving pictures
```
