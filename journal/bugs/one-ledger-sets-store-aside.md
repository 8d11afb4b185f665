# One Body's damage set aside the whole host's store

**Found by** reading, from a tester's lead. No script showed it on real hosts.

**How it showed.** In a test that emptied one Body's state, the host set all its files aside, and another Body lost its only copy.

**Cause.** A member passed every `ErrDamaged` to its host, also one from a ledger whose bytes had passed the store's checksums.

**Fix.** The host marks that Body's replica alone as damaged. It takes no part until a copy has replaced it, and `recover` can still try it. Damage that the store finds sets the store aside, as before.

**Cost.** None known.

**Test.** `TestOneBodysDamageSparesTheOthers`.
