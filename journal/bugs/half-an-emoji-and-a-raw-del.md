# `status` cut an emoji in two, and `verdicts` printed a raw DEL

**Fixed.** A model found both while it attacked [the filter of output](x301-a-record-reset-the-terminal.md).

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| The long name of a type that was passed over ended in half a surrogate pair | Six messages each cut a text by chars | `Excerpts` cuts for all of them, between code points, and adds dots | `ExcerptsTest`, `BadRecordsTest.aLongName…` |
| A trigger's DEL reached the terminal | JSON need not escape it, and `verdicts` writes past `System.out`, so as to notice a closed pipe | It writes through `InertOutput`. No other command has a stream of its own | `RealProcessesTest.aControlCharacter…` |

A sign that is made of several code points, such as a flag, can still be divided. Each part is valid text.

**Cost.** `verdicts` looks at each byte once more. That was not measured.
