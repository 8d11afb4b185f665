# The example clients left a hole in a long list

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** The Python or JavaScript client sent 500,000 values, and its member was cut off for 3.5 s. About 30,000 in the middle were never saved, though all later ones were.
The exception named only the first, so its caller could not go on without losing or repeating some.

**Cause.** The whole list was one request. The member rightly refused lines while it had no majority, and saved later ones once it had. The retry then found the refused ones *lost*, since their sender had moved past them.

**Fix.** A list goes in parts of up to 1,000 values or about 64 KiB, and each part waits until the one before is saved. A part that is refused is so tried again whole. If it fails for good, the exception says what became of every value.

The host could instead have refused all lines after the first refusal. That was not built, since a stream of readings must go on after an outage.

**Cost.** Each part takes a connection: 600,000 short values took 11 s in Python, on a busy machine. After a value of the wrong type, later parts are no longer sent. A majority that returns while a host reads one part can still leave a hole in that, which the exception lists.

**Test.** `TestTheExampleClientsAccountForEveryValueOfARefusedList`, which failed before.
