# One `EAGAIN` or hung read stopped a sampled sensor for good

**Found by** an independent tester (a model), on sensors and files.

**How it showed.** No reading came for 45 s, with no error and no move.

**Cause.** A sample had no time limit, and `os.File` takes `EAGAIN` as a reason to wait for an event that such a file never raises.

**Fix.** Samples use plain system calls, on another goroutine, and fail after 10 s.

**Cost.** A hung read keeps a thread, up to 16 for each sensor.

**Test.** `TestASampleThatHangsFails`, which failed before.
