package obligo.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import obligo.node.host.FolderOrigin.Kind;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OriginCallsTest {
  @ParameterizedTest
  @CsvSource({
    "COPY, KEPT, KEPT, false",
    "COPY, KEPT, UNKNOWN, true",
    "COPY, NEW, NEW, true",
    "NEW, COPY, UNKNOWN, true",
    "NEW, NEW, UNKNOWN, true",
    "NEW, KEPT, UNKNOWN, false",
    "NEW, NEW, NEW, false"
  })
  void allThreeFoldersTellARestore(Kind own, Kind second, Kind third, boolean isRestore) {
    assertThat(OriginCalls.mayBeRestored(own, List.of(second, third))).isEqualTo(isRestore);
  }
}
