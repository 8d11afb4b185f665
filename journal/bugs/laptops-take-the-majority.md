# Two laptops took the majority with them on their first night

**Found by** an independent tester (a model), on households. A review of the tests (by a model) then saw that [sleeper flags](../sleepers.md) had mended it only for laptops whose batteries the host can see.

**How it showed.** A server and two laptops held, beside two boards without `storage`. The laptops stopped 30 s apart, and three running members of five served nothing.

**Cause.** A board was asked only after five minutes, so that a nap would not cost a copy of the state. That price was assumed for every Body, though a small one is copied in a moment.

**Fix.** The wait goes by the price: 10 s, as for a standby, and a second more for each MiB stored, up to the five minutes. That also covers a holder that dies, and a sleep that nobody announces.
A remote holder, a sleeper in place of a member that stays on, and a member with little room are still asked only after five minutes. So a reboot at home sends nothing to a co-op.

| Option | Why it lost |
|---|---|
| 10 s for every Body | Each reboot of a server would write gigabytes to a board's card. |
| A stopping holder waits until a board has its seat | It covers only clean stops, and a lid does not wait for a copy. |

**What is left.** Two of three holders that go within that wait are two losses at once, which three holders do not survive.

**Cost.** In a small Body with a spare board, a reboot of a holder now costs a copy and two changes of holders.

**Test.** `TestBoardsStandInForLaptopsThatNothingMarksAsSleepers` and `TestAMemberAtHomeStandsInOnceTheAbsenceIsWorthACopy` fail with the old wait.
The stories `hand-back` and `elections-before-stand-in` had the five minutes built in, and now go by the new wait. The yearly model's story `laptops-close` was played again on real hosts, which now serve throughout, as the model does.
