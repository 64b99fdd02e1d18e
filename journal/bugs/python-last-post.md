# python-last-post: the Python client could not say that a writer ends

**Fixed.** Found by a model that tested the sources' fixes at 23900b49.

**How it showed.** The manual tells a writer of `"any"` to add `last=true`, or its silence ends as gaps. `Client.post` had no way to.

**Cause.** The parameter was added to the server alone.

**Fix.** `post` takes `last=True`. It costs nothing.

**Test.** `PythonClientTest.aWriterCanSayThatAPostIsItsLast`.
