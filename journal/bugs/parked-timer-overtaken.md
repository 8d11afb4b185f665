# A value overtook a timer that waited for a component without a host

**Found by** `TestRunsGiveWhatTheTestCommandDoes`, at seed 3107 of "with variables, while hosts are away".

**How it showed.** Two values were saved just as a `window` was due. One had passed a `map`, and the other was stuck there. The first joined the list that should have been emitted before it.

**Cause.** A stuck value without a turn of its own counts as a nanosecond earlier than it was saved, so the timer waited for it. A timer that waited was hidden from the values that did not.

**Fix.** Such a timer still goes before any later value that its component may take. It waits only while there is none.

**Test.** `TestATimerGoesBeforeAValueThatWasSavedWithOneThatIsStuck`, which failed before.
