# A rotation rejected the previous token at once

**Finder.** A model tester.

**Symptom.** After `credentials rotate` on a cluster without TLS, the previous token got status 401.

**Cause.** Only the hosts' copies kept the previous secret, and these daemons read the administrator's directory. A host
that was issued during a rotation lacked it too.

**Fix.** That directory keeps the secret in `FILE.previous` until `--finish`. Daemons and `credentials create` read both
files.

**Cost.** One more file during a rotation.

**Test.** `CredentialsTest.EveryDirectoryKeepsThePreviousSecretUntilTheRotationFinishes`.
