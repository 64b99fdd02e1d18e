# X301: a bad record reset the terminal of `status`

Found by a model that tested `67d68aa7`.

**How it showed.** A record held `ESC c` where JSON wanted a value. The parser's complaint quoted it raw, and each `status` printed that.

**Cause.** Each message had to escape its own quotations, and those of libraries do not.

**Fix.** `InertOutput` lies under the standard output and error of the commands, and under the logs of the processes and the connector. It escapes control characters, and those that turn the direction of text. So it also covers complaints that were saved before the upgrade.
It cannot tell a client's line feed from ours, so the two complaints that give the path of a member escape that themselves.

**Test.** `CommandsTest.aRecordsControlCharactersDoNotReachTheTerminal` and `InertOutputTest`.

**Cost.** Help has no colours, and errors and logs are in UTF-8 whatever the locale.
