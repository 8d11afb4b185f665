# Local time was an hour wrong in Vancouver

**Found by** a reviewer (a model), who compared the code with what it relies on.

**How it showed.** `clock` gave "07:00" in Vancouver for 15:00 UTC on 2027-01-08, where it was 08:00. Edmonton and Casablanca were an hour off too, and so was every `schedule` there.

**Cause.** The rules were copied from Go, which had release 2025c of the IANA database. British Columbia, Alberta and Morocco changed theirs in 2026, and nothing told us that ours had aged.

**Fix.** `scripts/zones renew` builds the rules from a `tzdata.zi`, here release 2026f from Debian. It has the same 598 names as before. `scripts/release` refuses rules that are older
than the machine's, or that were last renewed over 30 days before the commit. A `schedule` sets its timer afresh whenever it starts, so it follows the new rules at once.

| Option | Why it lost |
|---|---|
| Read each host's own files | Hosts differ, and a program must mean the same on all. |
| Wait for a newer Go | Its copy is what fell behind. |
| A test that fails when the rules are old | An unchanged commit would stop passing as the date moves. The check goes by the commit's date for the same reason. |

**Cost.** A change of law still needs a new release of Bodyline.

**Test.** `TestTheRulesOf2026AreBuiltIn`, which failed before.
