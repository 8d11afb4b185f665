# Small faults that are left (open)

**Found by** independent testers (models), on the required behaviour and the latest fixes.

**How it shows.**

- Go's zero time plus `"1h"` is a time in 1677, with no error.
- Text within a few dozen bytes of 16 MiB fails in `exec` and `file`, by its wrapping.
- `health` fails after `settle … done` until `dismiss`, and `why` says of an overdue `delay` that its time has not come.
- A failed answer shows its age as a `topic` in `errors`.
- A token from before the upgrade that is revoked gets 503, not 401, while another Body of the host lacks a majority.
- On disks of about 128 MiB, a flood beside a slow holder leaves the Body "nearly full" until new values come, since 48 MiB of log is kept.
- With Mosquitto's `use_username_as_clientid`, `mqtt_in` gets almost nothing, and blames restarts of the broker.

**Cause.** Most were seen once, and not traced.

**Fix.** Not attempted.

**Test.** None in the project yet.
