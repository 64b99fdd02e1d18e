# A cut line of the tokens named another node

Found by a model that tested the secrets at de7459d9.

**How it showed.** With `secrets/tokens` cut short, the token of `ledger:r10` could send as `r1`. Apart from that, a restore dropped every token, even with `--none-revoked`, if another cluster had taken the old folder's place.

**Cause.** A last line with no end was parsed like any other. The restore trusted whatever file lay at the noted path.

**Fix.** Such a line grants nothing, and `token` refuses to write over it. The restore heeds the file at that path only if it lists one of the backup's tokens.

**Tests.** `SecretsTest.aLineThatIsCutShortGrantsNothingAndIsNotWrittenOver`, `RestoredTokensTest`.
