# W319: no cell of a table fitted `""` in `when`

Found by a model that tested `67d68aa7`.

**How it showed.** A mapping that was right for JSON passed over rows of their export, and a paid sale was `broken`.

**Cause.** An empty cell was always taken for a missing member.

**Fix.** A table cannot tell the two apart, so an empty cell fits both `""` and `null`. `\N` fits only `null`. A cell also fits a value that is listed with its padding.

**Test.** `FormsAgreeTest.jsonAndTablesAgree`.

**Cost.** If one entry asks for `""` and another for `null`, an empty cell gives both events.
