# Each person's tiles

**What stands:** a tile may name who sees it and who sets it. The host narrows the board once for each person, and every route of the family reads only that. The log records who opened a sender, so a trace can name them.

## The problem

An independent tester (a model) signed a child's phone in with `page --for kid`, and disarmed the alarm from it. Every family sign-in had every tile, and "Why?" said only that the variable was set "from outside".

## Who may do what

| Option | Why it lost or won |
|---|---|
| A list of tiles on the token | A new tile would need every sign-in to be made again, and the program's text would not say who can disarm. |
| Groups of people, kept in the Body | That is one more thing to administer, and a constant in the program does the same. |
| **`seen_by` and `set_by` on the tile** | The rule is beside the control, and changes with a deploy. |

Hiding the tile was not enough. Its value was also in the page's poll, its chart, its picture, and in the trace of any tile downstream that has `why = true`. So a person loses "Why?" for such tiles.
That went by the present program, and an independent tester (a model) read a hidden code in a trace from before an edit. A list of hidden names would miss a rename, so such a person now gets only traces whose every component and variable still leads to the tile.
The cost is that they miss a trace whose variables were too long to keep whole. `TestAnOldTraceShowsNothingThatIsHidden` failed before.
To blank only the hidden steps was turned down, since the steps after them tell the same.
A link that is opened without a majority has no token, and so had no name. It now carries its person too.

The lists bind only the role `family`. The role `use` can send to any input by the API, so to hide a tile from it would only look safe.

## Who set it

A step's notes named no value that came from outside, and the log did not know whose a sender was. A guess by time would have blamed the wrong person for two taps at once.
From version 6 the leader writes the caller's name into `OpenSender`, replicas keep the last 32 changes of sender for each inbox, and a note has its value's number. The join is exact, or the trace gives no name.

That costs a read and a write for each send, so only variables and a page's sends are signed. An input that takes a million values a second pays nothing.
