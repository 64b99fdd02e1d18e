# The front end for money, order, sagas and durations

## The problem

Of 20 rules that a payments team would want, the language could say 5. The additions reserve no word, and every rule that was legal must keep its meaning.
They are to run on the new core only, while the old core, its rehearsal and the project's oracles switch over the same tree in about 40 places.

## Parsing

The grammar was decided by one token at every step, which keeps a cold JVM quick on 5,000 rules. Two things break that: `(` may open a formula or a value,
and `some`, `from`, `has` and the rest may be keywords, events or fields.

| option | why not, or why |
| --- | --- |
| Let ANTLR look ahead by itself | It would simulate the grammar over each whole bracket, cold, and its errors would point at the bracket and not at the mistake. Not built |
| One permissive grammar of expressions, sorted out by the checker | A bare word is then a formula, and `not or at r0`, with an event called `or`, has two readings. Not built |
| Give the next token a type by looking at its followers (`Lookahead`) | Chosen. The rules are the few sentences of the definition, and one token still decides |

The first scan for a bracket's end ran to the end of the file. With 100,000 open brackets the tests of deep nesting took 28 s. It now stops at the limit of nesting, and at the next rule.

`2since[0,1]` was legal with no space, so a duration's unit must end a word.

## The tree

A test that an index can serve keeps its old record, however it is written: `5 < amount`, `amount > 5.0`, or a decimal at its field's scale. It never reads an optional field.
All others are one `General` test around a `Condition`. So rules that use nothing new compile to the trees that they had, and their hashes, plans and stored checkpoints are the same.

`Conditions` and `NumberRange` give conditions their three-valued meaning once, in `language`, because triggers need it too and lie below the logic.
They use `BigDecimal`, and have not been timed. Each distinct general test of a trigger is one dimension of two classes, tried on every event of its type. That costs tests times events,
and should be made lazy, behind the simple tests, before thousands of rules use it.

## Fields

A decimal is kept as an int, and an optional field has one more word, which is 1 if it is absent. A bitmap would save a few words, but then equality, copying
and the self-describing form of later types would each have had to learn of it. With a word none of them changed.
The old core therefore monitors durations, decimals, `>= 0` and nested fields with no new code. `BasicForms` refuses the rest where rules come in: a folder, or a change.

## `[1,200, 10,000]` and `1200.0` (W59)

The list is four numbers by the grammar. Making that a compile error would have stopped every cluster that has stored such a rule, and its text cannot be edited, since later
versions are patches of it. So the check runs on what users hand in, and not on what is stored. It needs a sign that the comma was not meant to separate:
a group with a leading zero, or another comma with a space after it. `[100,200,300]` and a lone `[1,200]` pass.

`1200.0` is an int. From 2^53 on a point or an exponent is refused, since the writer's float has probably changed an id, and a changed key gives a false verdict.

## What it cost

A generated `orders` folder with 5,000 rules and 400,000 events, on two cores of a busy machine, alternately with `647c8a0b`, six runs each:

| | `647c8a0b` | now |
| --- | --- | --- |
| compiling, in a cold JVM | 0.72 to 0.95 s | 1.09 to 1.42 s |
| reading an event's JSON, warm | 0.77 to 1.23 µs | 0.67 to 0.95 µs |

The profile of compiling is flat: a test is now a dozen nodes of the parse tree, and it was four. Making error texts lazily gained nothing that could be measured.
