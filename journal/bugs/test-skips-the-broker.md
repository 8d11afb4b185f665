# `bodyline test` left out the Body's broker

**Found by** an independent tester (a model), as a household.

**How it showed.** An `mqtt_out` published to `scene/evening`, and an `mqtt_in` read `scene/+`. A Body passed the message on and a case did not, so one that expected no action passed.

**Cause.** A case's machine only collected what was put in an outbox.

**Fix.** It gives each message of the Body's broker to the inputs that read its topic, in the program's order and in a turn of its own. It keeps retained ones for the inputs that a `deploy` step adds.
Of several inputs in one shared group the first gets every message, where a Body has them take turns. An outside broker is still a device, which a case plays with `send`.

**Test.** The case "the program hears what it publishes, and a new input what it has retained" of `TestEdits` failed before.

## Retained messages came too late

Seed 203300 of [the story of edits](../edits-under-test.md) deployed an `mqtt_in` together with an `mqtt_out` that had a present value for its topic. A Body gave the input the retained message and then the new one. A case gave them the other way round, and so ended on the stale one.
A case now takes over what is retained before it gives present values. The case "a new input gets what was retained before what its deploy publishes" of `TestEdits` failed before.
