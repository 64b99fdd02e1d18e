# W115: threads of a Python client stayed at a paused process

**Found by** a model that tested the clients at e2d2d397. Paid sales were `broken`.

**Cause.** Each failing thread moved the shared turn by one, so two came back to the first of two addresses.

**Fix.** A thread moves on from the turn that it tried.

**Test.** `PythonClientTest`.
