# A Body of one host ignored NTP for ten minutes after a start

**Found by** an independent tester (a model), on devices in the field.

**How it showed.** A board started with the time of its shutdown, and NTP put it 8 hours forward after 3 s. A schedule that was due 20 s later was
skipped.

**Cause.** A lone calendar had to insist for ten minutes, even against a time that had been taken from that same calendar seconds before.

**Fix.** A time that one member guessed, and that no two calendars have confirmed, yields at once if that calendar is put forward within ten minutes
of the guess. Later jumps must insist as before.

**Test.** `TestAGuessYieldsToTheOnlyCalendarInReach`, which failed with the old rules put back.
