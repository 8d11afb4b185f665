# Strangers at a relay could keep a caller from signing in

**Found by** reading the relay's shares.

**How it showed.** Every call begins as a stranger's, and a home's strangers share one rate. Those who kept it used up made each step of a newcomer's handshake wait for seconds.

**Fix.** The first 32 KiB of a call are free. A home gets at most about 64 new strangers a second, which bounds that.

**Test.** `TestStrangersThatUseUpTheirRateDelayNoHandshake`.
