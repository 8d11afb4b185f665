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

## More ways

A second independent tester (a model) found these.

| How it showed | Cause | Fix |
|---|---|---|
| A child's "Why?" showed every value of a hidden block that also fed a gate. | The trace passed that block's twin, whose name is another. Screens allowed for twins, and "Why?" had its own walk that did not. | Both ask `screen.Reveals`. |
| A display of `errors` showed a hidden value that had failed. | No connection leads to `errors` or `troubles`. | Whatever reads either counts as reached by all that is hidden. |
| The route behind "Why?" gave the whole program's values for a tile that only sends. | A question without a component is about all. | It is refused. |
| That route told what waited in front of a chart, hidden or not. | A tile without traces had no causes to compare. | It goes by what the tile shows (`TestAChartBehindAHiddenTileExplainsNothing`). |
| A display showed a hidden value that the program had published at the Body's broker, and read again. | The walk followed only connections. | It also follows topics that overlap (`TestAScreenGetsNoHiddenValueByWayOfTheBroker`). It cannot follow a value through a device or an outside broker. |
| A tab that mum had left open kept her hidden tiles after a child signed in from another. | The page fetches its tiles again only after a deploy. | A new sign-in reloads the other tabs (`TestATabForgetsItsTilesWhenSomebodyElseSignsIn`). |

**Tests.** `TestWhyShowsNoHiddenValueThroughATwin`, `TestAScreenGetsNoFailureThatCouldQuoteWhatIsHiddenFromIt` and `TestATileThatOnlySendsExplainsNothingElse` failed before.

Another independent tester (a model) found that a tab which "Continue on" had opened still kept its tiles when somebody else signed in. Its sign-in returned before it began to listen for that, and now both ways end alike. `TestAHandedOverTabForgetsItsTilesWhenSomebodyElseSignsIn` failed before.
