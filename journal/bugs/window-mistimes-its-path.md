# A window for pieces mistimed its path

**Found by** the simulator, when unrelated changes gave two of CI's seeds new meanings. **It is fixed in part.**

**How it showed.** In `far-large-values`, outputs delivered nothing for a minute. In `large-values`, whose links carry 40 or 80 kB a second, a recovery took 5.5 s.

**Causes.** A window judges each answer by its quickest. In the first run the path had gone from 3 to 300 ms while it was busy. Only a rest had it timed again, so a needed holder got two pieces in each round trip for good.
The second was the opposite. The first answer after a rest included the other windows' queue, and the window then allowed twice that. Votes waited most of a second in the link.

**Fix.** A path is also timed again when a narrowest window's answers have been late for 3 s. Either way, the window allows only what it has just seen, and its own 100 ms.

| Late seeds; recoveries over 3 s | `large-values`, of 500 | `far-large-values`, of 150 | `far-plans`, of 150 |
|---|---|---|---|
| Before, at `c718c168` | 3; 69 | 3, one of them stuck; 66 | |
| Other changes, among them fewer greetings in an election | 3; 67 | | |
| And timing a busy path again | 5; 60 | 2; 60 | 3; 53 |
| **And half the allowance after a rest** | 2; 46 | 2; 60 | 3; 53 |
| In place of that, no timing after a rest (not kept) | 1; 27 | 3; 71 | 1; 49 |

The last row took the worst distant recovery from 46 s to 94.

**A wrong guess.** An election's greetings seemed enough to fill such a link. Sending fewer only changed which seeds are late.

**Left.** Two of those 500 seeds are still late, by up to 1.5 s. At `a68050ff` three are: 162, 260 and 390. In each a host falls silent while large values fill the links.
In seed 162 the loss takes 2.0 s to notice, the election 0.8 s, the plan 1.0 s and the first value 1.6 s. So no single step makes it late.
A window cannot tell distance from a queue that others have built.

**Test.** `TestAPathThatGrewLongerWhileBusyIsFilledAgain`. `TestKnownMissesBesideLargeValues` is marked to fail. It cuts the leader's power on links of 27 kB a second, where 35 of 400 seeds are late, and the slowest takes 9.6 s.
`TestMissesBesideLargeValuesStayBounded` bounds that.
