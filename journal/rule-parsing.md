# Parsing rules in every process

Every process compiles the whole rule set when it starts, in a cold JVM with a small heap, and there may be 400 of them on one
machine. The language reserves no words, and its declarations may come in any order.

## What we chose

- **A grammar that one token always decides.** `start`, `epoch`, `here`, `true` and the types are plain names that the checker
  tells apart, and every window is optional to the parser. We had planned to switch ANTLR to SLL prediction; with this grammar
  the generated parser only switches on the next token, so there was no prediction left to tune. The messages got better too:
  "'once' needs a window; write once[0,30]" comes from the checker, where a parser would have said that it expected `[`.
- **One declaration at a time.** Each is checked as soon as it is parsed, and its tree is dropped. One that fails is kept and tried
  again at the end, since it may only have named something that comes later. The alternatives, a tree of the whole file or
  parsing twice, were not built. A folder whose events are declared last does pay for the whole tree.

## Numbers

5,000 rules (a conformance folder's 40, renamed 125 times), on a 32-core machine that was busy with other builds, one run each:

| JVM | first compile | later ones |
| --- | --- | --- |
| C1 only, serial collector, `-Xmx24m` | 355 ms | 150 ms |
| defaults, after 8 small folders | 182 ms | 142 and 114 ms |

The first row shows that it all fits in 24 MiB of heap, so at first nothing was interned but the places. At 50,000 rules equal
formulas and descriptions were worth sharing too ([growth.md](growth.md)).

Jazzer ran 396,347 inputs in 61 s without a finding. It checks that any text compiles or gets a diagnostic, and that formatting
keeps a text's meaning and is stable. To run it: `JAZZER_FUZZ=1 mvn -pl language -am test -Dtest=RulesFuzzTest
-Dsurefire.failIfNoSpecifiedTests=false`.

## What failed

"Did you mean" first allowed an edit distance of a third of the name's length. That missed `hlod` for `hold`, because swapping two
letters costs two edits. It now allows two from four letters up.
