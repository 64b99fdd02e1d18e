package obligo.node;

import obligo.engine.Core;

class ExplainOnOldCoreTest extends ExplainTest {
  ExplainOnOldCoreTest() {
    super(Core.OLD);
  }
}
