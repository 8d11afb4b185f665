# A disk went on trusting its reboot after the owner had turned that off

**Found by** a test that failed now and then.

**How it showed.** A holder that was killed just after `set trust-reboots false` did not wait after its reboot. An image from before the setting could so lose saved values.

**Cause.** A holder that trusts reboots started without any answer, and so by the settings on its own disk.

**Fix.** It first hears from enough holders to make a majority, and an answer counts only once it has that holder's newest settings.

**Cost.** Under `trust-reboots`, a rebooted holder starts a round trip and a sync later.

**Test.** The story `image-from-trusting-days`.
