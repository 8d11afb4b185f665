# With many timers, the next plan stopped the Body

**Found by** three independent testers (models), on the language, on live edits, and with a recorded history.

**How it showed.** Two to four components had a million timers each, which is allowed. After any plan, each leader logged a stuck loop and was
replaced, without end.

**Cause.** The leader read, copied and sorted every timer in the turn that started a plan, and the runner built them all in one turn. The watchdog
ended the term first, and the next leader began again.

**Fix.** A start has at most 128 KiB of timers. The runner asks for the rest in pages of 512 KiB, components with few first, and only a component that
lacks some waits. It takes no step meanwhile, so its saved timers cannot change, and no snapshot is needed. A page sifts its names out of the
unwritten changes instead of copying and sorting them all.

`release` had the same mistake, every 50 ms. Past 16,000 timers it now goes by the first one that each component's steps have saved, and asks for
`--with-timers` if such a component has taken any step since the recovery.

**What failed.** Asking for the next page as each came. The leader's own runner is answered within the turn, so several pages shared one, and the new
story failed. It now asks once for each reading of the clock.

**Cost.** A round trip for each 14,000 timers or so, for that component.

**Test.** The simulator now prices each key that a turn reads, and fails one that would trip the watchdog. Its story `many-timers` failed before.
`TestTimersComeInPagesWhileOtherPathsRun` checks the pages.
