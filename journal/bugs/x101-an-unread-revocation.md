# X101 and H114: a file of secrets that could not be read counted as read, or as empty

Found by a model that tested deployments at e2d2d397.

**How it showed.** `secrets/revoked` belonged to root for three seconds, and the revoked certificate went on leading its journal (X101). While `install` replaced `secrets/tokens`, a good token got 401, which stops a ledger for good (H114).

**Cause.** `Keyring` noted a file as seen before it had read it. [X5](x5-unreadable-token-file.md) was the same mistake, and its fix was made in `Tokens` alone. Both classes took a missing file as an empty one.

**Fix.** `SecretFiles` reads every secret, and refuses one that is missing or empty. `WatchedSecret` tries again until loading works, and its complaint is the trouble `bad_secret`. While the tokens are in doubt, an unknown one gets 503.

The search for the same mistake found three more:

- A process that could not read its own key, or was itself revoked, ignored all other revocations. They are now loaded by themselves.
- A lost or old `revoked` undid revocations. A missing file is right for a cluster that never revoked anything, so a start cannot refuse it. Each process therefore keeps what it has read in its data folder.
- A file of tokens that a full disk had cut short gave 401 after five seconds.

**Tests.** `KeyringTest`, `SecretsTest.noTokenIsRefusedForGoodWhileTheFileIsMissingOrCutShort`, `CertificatesTest.aFileOfSecretsThatCannotBeUsedIsAmongTheTroubles`.

**Cost.** Deleting `revoked` no longer takes a revocation back. A file of tokens with no final newline is a trouble until it gets one.
