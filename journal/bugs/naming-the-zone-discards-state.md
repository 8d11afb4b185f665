# Naming the zone in place of `localtime` discarded state

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A program of `e2db8f3` had `zone = "localtime"` and a fold with `key = date(now)`. After the upgrade it ran again only once [the zone was named](zone-depends-on-host.md), and that deploy had to discard the totals.

**Cause.** The fingerprint of a key that reads the calendar covers the zone's name.

**Fix.** If the deployed zone is not built in, the deploy works out each new fingerprint under that zone's name too, and keeps the state where it matches.

**What lost.** To load `localtime` for a stored program would let hosts disagree again.

**Cost.** Nothing checks that the named zone is the one that the hosts had.

**Test.** `TestNamingTheZoneInPlaceOfLocaltimeKeepsState`, which fails without the fix.
