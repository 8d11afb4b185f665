# An edit between overlapping topics can double a message at a broker of MQTT 3.1.1

**Found by** a review of the manual (by a model). It is still open.

**How it shows.** An edit changes an input's topic from `b/c` to `b/+`. A message that is published while both subscriptions stand counts twice, and nothing is reported.

**Cause.** The new filter is added before the old one goes, so that nothing is missed. A broker may send a copy for each, and MQTT 3.1.1 does not say for which filter a message came.

**No fix has been built.** Dropping the old filter first would lose such a message instead. Taking the second of two equal messages for a copy would drop true pulses at brokers that send only one. What is left to try is to report the possible repeat in `errors`.

**Test.** `TestAnEditBetweenOverlappingTopicsDoublesNothingAtAnOldBroker`, which is marked to fail.
