# A 32-bit host budgeted memory that it could not address

**Found by** a review of the design (by a model).

**How it showed.** A 32-bit build took the machine's 126 GiB for its own. On a Pi with 8 GB and a 32-bit system, the collector's limit would so lie beyond the address space, and never act. No such crash was reproduced.

**Cause.** `hardware.Memory` asked only the kernel and the control group.

**Fix.** It gives at most half of the address space, which is 2 GiB there.

**Cost.** Such a host collects garbage sooner, and the Bodies that share it get smaller shares.

**Test.** `TestMemoryFitsTheAddressSpace`, which failed before with `GOARCH=386`.
