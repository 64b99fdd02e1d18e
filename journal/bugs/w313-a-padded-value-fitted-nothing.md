# W313: a padded value was passed over in silence

Found by a model that tested `67d68aa7`.

**How it showed.** `"code": "200 "` was bad if `when` asked for `"200"`, but passed over if it asked for `200`. The sale that it paid was `broken`.

**Cause.** The check for near misses knew only texts.

**Fix.** It knows numbers and booleans too, padding on either side, and spaces that do not break. `t` and `f` fit, as PostgreSQL writes them. `1`, `y`, `yes` and `on` may mean true or something else, so they are bad unless listed, as is the text `null` where null is wanted. Numbers may have a plus sign or a negative exponent. A padded `type` had the same flaw, and is bad.

`variants` then showed that other Unicode forms of the same letters were passed over, so near misses are compared in NFKC. Another model found that a pointer of `when` found nothing inside a string that holds JSON, which is now bad too. A value that differs in any other way, as by a full stop, is still another value.

**Test.** `FormsAgreeTest`.

**Cost.** Records that were passed over in those cases are now refused, or leave a gap.
