# A file of tokens that was cut at the end of a line refused good tokens

Found by the model that fixed the reading of secrets, by reading.

**How it showed.** If a copy of `secrets/tokens` stopped just after a line, the tokens of the later lines got status 401, which ends a ledger for good.

**Cause.** Nothing told such a file from one in which those tokens had been revoked.

**Fix.** Version 2 of the file has a line `end`. Without it, an unknown token gets 503, `status` names the file, and `token` refuses to write it again. Lines may still be taken out, or added after it.

**Tests.** `GoldenTokensTest.aCopyThatStopsAtTheEndOfALineCallsNoGoodTokenBad` fails without the fix.

**Cost.** A format. A file of version 1 has no such line until `token` next writes it.
