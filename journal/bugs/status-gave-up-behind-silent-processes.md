# `status` gave up though processes were alive

**Fixed.** A model found it while it checked the commands' messages on real processes.

**How it showed.** Of five processes, two of the log's were paused and the third was killed. `status` said only "gave up after 15 s", though both nodes answered.

**Cause.** It asked one process after another, for 6 s and then 9, and that was all its patience. The log's processes come first in its list, and neighbours there often share a machine.

**Fix.** After 6 s of silence it probes all the others, as a ledger does, and turns to the first that answers. The same run then named the three.

**Test.** `OperatorTest.aProcessThatIsAliveIsFoundBehindManyThatAreSilent`.

**Cost.** A slow `status` opens a connection to every process. That was not tried at full size.

**What is left.** Most other commands still try one process after another, and so give up behind four silent ones. `--url` names a live one. They share their code with callers that rely on its short timeouts.
