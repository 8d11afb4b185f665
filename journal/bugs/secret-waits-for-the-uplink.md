# `secret set --all` waited for the uplink

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Both holders at home were up, and 2 MB were on their way to the remote holder at 500 kbit/s. The leader "did not answer", and kept its old secret.

**Cause.** No leader judges that request, so the host first asks the others whether the caller has been revoked. It waited for every member in touch, and the remote holder's answer came behind the upload.

**Fix.** A blind holder's answer is awaited only if the majority needs it. Any majority has a holder that has logged each saved revocation, so the home's own is enough.

**Test.** `TestAHomeWithItsOwnMajorityChecksACredentialWithoutTheRemoteHolder`.
