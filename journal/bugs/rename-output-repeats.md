# Renaming an output gave its reader a second of values twice

**Found by** an independent tester (a model), on connectors and custom kinds.

**How it showed.** `recv old` printed 1 to 130, and `recv new` began at 106.

**Cause.** Acknowledgements linger, and go by the output's name, so the last came too late.

**Fix.** An output remembers the name under which its reader opened it, and takes that reader's acknowledgements under it.

**Cost.** One name in the metadata for each output with a reader.

**Test.** `TestAReadersLastAcknowledgementsFollowARename`.
