# Past 4,096 unnamed senders, they evicted each other

**How it showed.** 8,000 senders of the Go client sent 4,000 values a second in all. Many values were refused, and a `send` to another input waited up to 27 s.

**Cause.** `openSender` evicted the least recently used sender, live or not, and its client reopened at once, which evicted the next. Each open also walked all senders.

**Fix.** [Idle senders are stored keys](../senders.md#senders-as-stored-keys-format-4), and an open evicts nobody. That entry has the options and the cost.

**Test.** `TestShelvingASenderChangesNothingThatItsClientSees` and `TestThousandsOfLiveSendersDoNotEvictEachOther`.
