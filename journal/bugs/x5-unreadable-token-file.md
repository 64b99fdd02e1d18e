# X5: a revoked token outlived a token file that could not be read

Found by the review of `79f4c43`.

**How it showed.** A new `secrets/tokens` arrived with the wrong mode, one request came, and the mode was put right. The revoked token went on being accepted.

**Cause.** `Tokens` noted the file as seen although reading it had failed, and kept the old tokens. Mending a mode changes neither a file's time nor its size. `Directory` did the same with the deployment file.

**Fix.** A file that could not be used is read again at the next request. Meanwhile only the tokens whose lines can still be seen in it are accepted: with a typo those are all that were not revoked, and with an unreadable file none. Others get 503 and not 401, which a ledger would take as final.

A request that came just before the file was mended, and was answered just after, still got 401 for a good token. So a token that has become known meanwhile gets 503 too
(`RequestTest.aGoodTokenIsToldToTryAgainIfItsFileIsMendedBeforeTheAnswer`).

**Tests.** `SecretsTest.aFileThatCannotBeReadLetsNoRevokedTokenInAndIsTriedAgain` and the test after it, `HttpPortTest.whileTheTokensCannotBeReadAClientIsToldToTryAgain`, and `DeploymentFileTest.aFileThatCouldNotBeReadIsTriedAgain`.

**Cost.** A process whose token file is unreadable serves no client until that is mended.
