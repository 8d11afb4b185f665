# `exp` differed between hosts, and `float("1_0")` was 10

**Found by** an independent tester (a model), on the language.

**How it showed.** The last digit of `exp` differed on a 32-bit host, so an answer could depend on placement.

**Cause.** Go has other code for `exp` on each kind of processor, and on some fuses the products in `log` and `pow`. `float` took all that Go reads as a number.

**Fix.** The three have code of their own, which rounds after each step. `float` reads what a device's payload may hold.

**What failed.** A fractional power as `exp(y * log(x))` gave 1.9999999999999998 for `pow(8, 1/3)`. The logarithm now carries what its rounding lost.

**Cost.** Last digits may differ from those of earlier builds.

**Left as it is.** Times in late 1677 and early 2262 are accepted, and are kept exactly.

**Tests.** Two lines of `TestTranscript`, which failed before. `TestExpLogAndPowAreCloseAndTheSameOnEveryHost` has a digest of 150,000 results, which was the same for `386`, `amd64` and `GOAMD64=v3`. ARM was not run.
