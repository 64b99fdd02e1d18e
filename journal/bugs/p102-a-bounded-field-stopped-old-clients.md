# P102: a field of at least zero stopped the first release's clients

Found by a model that tested the clients at e2d2d397.

**How it showed.** A subscriber of 0.1.0 died with "is not a type of field" once `amount: int >= 0` was declared.

**Cause.** That client reads the declarations, and knows only plain types. The changelog's upgrade step named the other new kinds of field, but not this one.

**Fix.** The upgrade step names it. To hide the bound from old clients would be code only for their sake.

**Tests.** None: only the changelog changed.

**Cost.** Those clients must still be upgraded first.
