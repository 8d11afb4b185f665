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
The real tab has a shorter lease of its own, for one purpose that no record can serve: after waking, it does not draw what lay in its socket.
