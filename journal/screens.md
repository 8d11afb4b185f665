# Screens

**What stands:** a screen is a sign-in with offers. The leader gives each display to one open screen by a small record outside the plan, and the screen takes values from the display's outbox.
The judge knows how far each screen may go, and refuses what an ended tenure confirms.

## The problem

`display` was only a word. An independent tester (a model) put the laptop and the phone to sleep, and the doorbell's display was refused while a signed-in tablet lay open on the table.
A server without a monitor could offer `display`, and no browser could.

Tabs differ from hosts in one way that shaped everything: they come and go all day, and without warning. A phone is unlocked for ten seconds. So a screen's coming and going had to cost the rest of the house nothing.

## Where a screen stands

Only the last of these was built. The others were turned down from reading the code, so they have no numbers.

| Design | Why it lost |
|---|---|
| The tab is a member, with a runner in JavaScript or WebAssembly | That is a second runtime, a key and a place among the 16 members, for a component that only passes values on. |
| The tab's host offers `display` while the tab is open | It takes almost no code. But each move is a plan that moves a component, and such a plan restarts every runner and throws unsaved work away. Two screens at one host could not be told apart either. |
| The plan names the screen, and [continues](continued-plans.md) the runners | The first screen to open and the last to close still place or refuse the display, which restarts all runners. Each move would also be a record of the chain and a whole view to every member, and would fill `history` with phones being unlocked. |
| The screen is the output's reader | The judge already fences readers. But `recv` and the leader would take the display from each other in turn, and the Body cannot tell a reader that has left from one that is between two requests. |
| **A tenure of its own, beside the reader** | It needs two new records and one list in the state. |

So the plan changes only with a lasting fact. Once a paired screen fits a display that no live host can have, the plan puts the display's relaying on any host and lists it in `Relays`.
Reports call it refused until a screen has it. The cost is that pairing the first such screen, or revoking the last, takes one plan.

## Which values may show again

A screen draws a value and then confirms it, so a move between the two must repeat it. The next screen has to know which values those are, even if the old screen's host died with it.

| Option | Marks after a freeze, with five rings since | Cost |
|---|---|---|
| Mark all that waits at the move | 5 | None |
| Give out one value at a time | 1 | A backlog drains at one value for each frame and commit. |
| Save a claim before each batch, as effects do | 1 | One more commit before every value is seen |
| **Each confirmation sets how far the screen may go next** | 1 | None |

That limit is the values which wait at the time, up to 16, or else just the next one. So an idle screen holds a standing claim on one value, which it shows without waiting for anything.
The leader tells members of a move on the same ordered stream as the values, so nothing that is saved after a move can reach the old screen.

## The tab and its host

Polling, as the rest of the page does, cannot tell a closed tab from one between two requests, and a close would cost a whole lease. So the tab holds one response open, whose end closes the screen at once.
A frozen tab keeps its connection, so it also calls every second, after a frame. A browser that has stopped drawing therefore stops calling. The host gives it up after 3.5 s.

That lease decides only when a display moves. The simulator's tabs ignore it: they wake after any time, show all that they were sent, and confirm it, also past their host and straight to the judge.
The real tab has a shorter lease of its own, for what no record can do: a tab that is cut off dims its values, and one that wakes does not draw what lay in its socket.
Without it, tabs that woke drew an old value in one of two runs of the doorbell test.

## Measured

Five hosts, the sender and Chromium shared three cores of a busy machine, over loopback, beside 2,000 other values a second. The benchmarks are in `e2e/page`. No real phone or Wi-Fi was tried.

| | Median | Worst | Target |
|---|---|---|---|
| From a send to its painted frame, three runs of 150 | 7.6, 8.3 and 10.0 ms | 21, 27 and 30 ms | 100 ms |
| From a close to a ring on the other screen, 12 times | 36 ms | 94 ms | 1 s |
| The same for a hidden tab | 18 ms | 31 ms | 1 s |
| For a frozen one | 3.51 s | 3.52 s | 5 s |
| For one that is cut off | 3.49 s | 3.51 s | 5 s |

Other values were timed alone, 2,000 to a run, in turn without screens and with twenty that opened and closed about 150 times. No run had a plan.

| Screens | Median | 99th percentile | Worst |
|---|---|---|---|
| None | 1.05, 0.97, 1.05 ms | 4.5, 7.0, 4.4 ms | 10, 12, 10 ms |
| Twenty | 0.97, 1.02, 1.06 ms | 8.0, 6.3, 2.1 ms | 13, 10, 30 ms |

A picture of about 11 MB was on the screen 0.6 s after it was saved.

The simulator's story `screens` passed 301 seeds. Six broken variants, such as one without the judge's fence, were each caught by 31 to 40 of 40 seeds.

## What went wrong

- A member crashed when a screen kept one display and lost another, because one assignment both read a list's item and deleted it. The simulator's first seed found that.
- On a phone, the third display lay below the edge of the cards' area, and its values counted as shown. Only a screenshot showed that. The cards now share the room, and one that gets a value is scrolled into sight.
- Two faults of the browser test did nothing. Bringing another tab to the front hides none in headless Chromium, and a request to pause a script was dropped in about one try of twenty. The test now minimises the window, and runs a `debugger` statement.

## What it still costs

A display's relaying stays on a host that offers `display`, if there is one, even while a screen shows it. So that host's sleep takes a plan, as it always did.
A screen that falls behind by more than `keep` skips to the newest values and says how many it missed, where a reader that keeps up gets them all.
