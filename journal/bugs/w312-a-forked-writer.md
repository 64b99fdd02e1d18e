# W312: a forked Python writer dropped its records in silence

**Fixed.** A model found it at 67d68aa7.

**How it showed.** A worker that was forked after the writer was made wrote five payments with no error. None was posted, while the parent went on promising, so their sales were `broken`.

**Cause.** A fork does not copy the thread that posts.

**Fix.** In another process, `write` raises, and `close` does nothing. That alone would not do, since a web server answers such an error with status 500 and goes on, and the payment has happened. So the worker also sets a byte of shared memory, at which the parent leaves a gap.

**The same elsewhere.** A forked `Client` waited for posts that its parent's threads had under way, which never end there. Its order is now kept for each process. Two processes that share a `Writer` get status 409, as before.

**Cost.** None.

**Test.** `PythonWritersTest.aForkedProcessIsRefusedAndItsRecordsTimeIsAGap`.
