# A rollback past an input that a rename had replaced forgot its named senders

**Found by** an independent tester (a model), on the fixes to clients.

**How it showed.** `meter` was removed, and another input was renamed to `meter`. After a rollback, the same `send --sender file` saved its lines again.

**Cause.** The removed input's senders were deleted to make way for the other's, and their names were not recorded as spent.

**Fix.** They are, so such a name is refused.

**Cost.** Under that input's name, the sender's name cannot be used again.

**Test.** `TestASenderWhoseInputGaveUpItsNameDoesNotStartAgain`.
