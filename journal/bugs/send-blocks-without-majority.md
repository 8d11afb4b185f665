# `Send` blocked for 30 s when the majority was lost

**Found by** an independent tester (a model), on the clients.

**How it showed.** A sender of 500 values a second stood still for its whole timeout, and an HTTP stream never heard `held_back`. With stalled disks, `--timeout 2s` took 8 s.

**Cause.** The batches in doubt filled the sender's credit, and `Send` waited for credit even for a value that it would refuse. That wait counted toward no timeout.

**Fix.** `Send` waits for no credit while values are refused. A value's timeout runs from when its call began to wait, and starts again whenever another is saved, so a long `Queue` to a slow Body loses nothing.

**Test.** `TestSendWaitsForNoCreditOnceValuesAreRefused` and `TestTheTimeoutOfAValueRunsWhileItWaitsForCredit`, which failed before. Two older tests had passed only by waiting out the timeout on fake time; they now get their credit first.
