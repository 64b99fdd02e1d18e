package obligo.node;

import obligo.node.deployment.Core;

class ExplainOnOldCoreTest extends ExplainTest {
  ExplainOnOldCoreTest() {
    super(Core.OLD);
  }
}
