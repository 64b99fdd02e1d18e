package obligo.node;

import obligo.engine.Core;

class ExplainOnNewCoreTest extends ExplainTest {
  ExplainOnNewCoreTest() {
    super(Core.NEW);
  }
}
