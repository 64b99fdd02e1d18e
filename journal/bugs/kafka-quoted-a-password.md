# Kafka's errors could quote a password

**Found by.** A model that read the connector after e2d2d397.

**How it showed.** With two settings on one line, a stray backslash, or a login before a broker's address, Kafka's complaint held the password. The connector passes complaints to its log and to `status`.

**Cause.** Kafka quotes the value of every setting that is not of its type for passwords.

**Fix.** `Clients` refuses such a setting before Kafka sees it, and names only its key.

**Test.** `ClientsTest.aPasswordThatHasRunIntoAnotherSettingIsNotQuoted`.

**Cost.** None.

**Also considered.** Blanking each password in each message gives away one that is an ordinary word, by where the blanks are.
