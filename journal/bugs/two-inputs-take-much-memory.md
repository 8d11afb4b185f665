# A flood that two inputs read took much memory

**Found by** an independent tester (a model), on recent fixes to MQTT.

**How it showed.** A hundred clients each published 5,000 messages of one byte, on a topic that two `mqtt_in`s of the Body's broker read. A host reached about 600 MiB, against 55 with one input.

**Cause.** Each change of input makes a chunk, so that the inputs' values keep their order. A chunk takes about 100 bytes in each list that holds it, but credit counted only its value's 12.
A profile found 73 MB in use: in the ledger's recent chunks, in the unsaved ones and in the runner's windows. Those lists have pointers, so the collector allowed eight times as much garbage.

**Fix.** A step makes about 128 feeds in each of its parts, so the runner keeps up, and the broker rests while 4,096 are unsaved.

These are single runs on three busy cores, in which each chunk counted for so many bytes.

| Change | Peak | Time |
|---|---|---|
| None | 565 to 589 MiB | 3.6 to 5.2 s |
| The ledger counts its chunks toward a checkpoint | 589 MiB | 4.2 s |
| 1,024 bytes toward a step's effort | 264 MiB | 3.4 s |
| 256 bytes toward that and the unsaved steps | 286 MiB | 3.5 s |
| 1,024 toward both | 122 MiB | 4.0 s |
| 2,048 toward both, which the fix equals | 76 and 119 MiB | 3.5 and 3.9 s |
| 4,096 toward both | 71 MiB | 6.1 s |

With both readers away, 2,048 took the peak from 620 MiB to 93. The fix counts feeds and not such bytes, since a narrow link's window would otherwise carry only a few messages.

**A wrong guess.** The ledger's list was the largest in the profile, but counting it gained nothing. It was only where the backlog ended up.

**Test.** `TestAFloodThatTwoInputsReadTakesLittleMemory`, which failed before.
