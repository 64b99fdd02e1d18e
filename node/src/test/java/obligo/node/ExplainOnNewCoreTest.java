package obligo.node;

import obligo.node.deployment.Core;

class ExplainOnNewCoreTest extends ExplainTest {
  ExplainOnNewCoreTest() {
    super(Core.NEW);
  }
}
