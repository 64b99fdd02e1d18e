# W311: a change of the list of writers reversed one writer's events

**Fixed.** A model found it at 67d68aa7.

**How it showed.** A till opened and closed in one second, on either side of a change that took another writer out. The seal put `closed` first, and an audit was `broken`. Reordering named writers did the same.

**Cause.** Events of one time are ordered by their writer's place in the list, and each is saved with the place of its moment.

**Fix.** `WriterOrder` keeps in the position the list that open epochs were begun with. A new list applies after the last epoch that holds anything.

| other way | why not |
| --- | --- |
| order by name | It changes the order that users have today. |
| a number for life | After a reordering, `backtest` would never agree with the cluster again. |
| save the name, and sort by the list at the seal | A deploy would move the saved events of the writer that it takes out. |
| a higher range of places for each version | A restatement knows its writer's earlier events by their place. |

**Cost.** The journal's format has version 13. Each seal holds the writers' names once more.

**Tests.** `ExactWritersTest.aChangeOfTheListMovesNoEventThatIsSaved` and `aNewListOrdersTheEpochsThatHeldNothing`.
