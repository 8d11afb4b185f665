# Importing rules let MQTT users outlive their issuer

**Found by** an independent tester (a model), on access rules.

**How it showed.** A token added an MQTT user. The owner ran `mqtt import --acl`, and later revoked the token. The password that the token had chosen still worked.

**Cause.** The import stores every present user again with its new rules, and whoever stored a user became its issuer.

**Fix.** A user that comes back as it was listed, with its issuer and without a password, keeps that issuer. `mqtt keep` sends no issuer, and still takes a user over.

**Test.** `TestImportedRulesLeaveAUserWithItsIssuer`.
