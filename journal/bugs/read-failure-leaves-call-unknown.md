# A call never learnt of its failure once `errors` had been read

**Found by** an independent tester (a model), on three real hosts.

**How it showed.** A call with a key timed out and then failed, while a monitor ran `recv errors`. Every repeat got 504, so a caller that repeats until it knows the outcome never ended.
That tester also saw a 504 for a failed value whose id lay in an inner record.

**Cause.** Only a try stored an outcome with the key, and it found failures only in `errors`. It looked for the id only at the top of a failed value.

**Fix.** From version 7, the judge keeps a failure with the key of its call, in the record that saves the failure. A repeat takes those as if it had found them in `errors`, so [the program's shape](repeated-call-changes-outcome.md) still decides whether one is final.
A call keeps the failures of up to four components. At first the id could lie at any depth, which [gave a wrong answer](call-told-of-anothers-failure.md) and was undone.

| Option | Why not, on paper |
|---|---|
| The host goes on watching after a try has timed out | It may be lost, and would hold a watch for each such call. |
| `errors` keeps what has been read | Reading it is how an owner makes room. |
| The judge stores the outcome itself | It would have to know which failures are final, for good. |

**Test.** `TestARepeatedCallLearnsOfAFailureThatHasBeenRead` failed before.

**Large failures.** One of over 320 KiB is stored beside the log, so the judge could not see its id. From version 7, the host that stores it adds the id to the part that stays in the log, as the field `call`. It does that off the loop, also for a value too large to be saved as JSON.
`TestARepeatedCallLearnsOfALargeFailureThatHasBeenRead` was marked to fail, and `TestARepeatedCallLearnsOfAPackedFailureThatHasBeenRead` is new.
