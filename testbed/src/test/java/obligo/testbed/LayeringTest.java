package obligo.testbed;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The order of modules in docs/design.md, and the purity that the simulator relies on. */
class LayeringTest {
  private static final List<String> MODULES =
      List.of(
          "golden",
          "model",
          "formats",
          "language",
          "logic",
          "planner",
          "protocol",
          "control",
          "sources",
          "verdicts",
          "transport",
          "migration",
          "state",
          "engine",
          "storage",
          "backtest",
          "client",
          "node",
          "cli",
          "kafka",
          "testbed");
  private static final String[] CORE = {
    "obligo.migration..",
    "obligo.state..",
    "obligo.engine..",
    "obligo.logic..",
    "obligo.planner..",
    "obligo.protocol..",
    "obligo.control..",
    "obligo.transport..",
    "obligo.verdicts.."
  };

  /** Streams that are passed in, and streams that wrap an array, touch nothing by themselves. */
  private static final String IMPURE_CLASSES =
      String.join(
          "|",
          "java\\.io\\.(File|RandomAccessFile|Console|Print).*",
          "java\\.(net|nio\\.file|nio\\.channels|time)\\..*",
          "java\\.lang\\.(Thread|Process|Runtime$).*",
          "java\\.util\\.(Timer|Date|logging\\.).*",
          "java\\.util\\.concurrent\\.(?!Concurrent\\w*Map).*",
          "java\\.security\\.SecureRandom",
          "org\\.slf4j\\..*");

  private static final String IMPURE_MEMBERS =
      String.join(
          "|",
          "java\\.lang\\.System\\.(?!arraycopy).*",
          "java\\.lang\\.Math\\.random.*",
          "java\\.util\\.UUID\\.randomUUID.*",
          "java\\.util\\.\\w*Random\\.<init>\\(\\)",
          "java\\..*\\.parallel\\w*\\(.*");

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("obligo");

  @Test
  void everyClassIsInAModule() {
    noClasses().should().resideOutsideOfPackages(packages(MODULES)).check(CLASSES);
  }

  @Test
  void aModuleDependsOnlyOnThoseAboveIt() {
    for (int below = 1; below < MODULES.size(); below++) {
      noClasses()
          .that()
          .resideInAnyPackage(packages(MODULES.subList(0, below)))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(packages(MODULES.subList(below, below + 1)))
          .check(CLASSES);
    }
  }

  @Test
  void theClientBringsNoneOfTheServer() {
    noClasses()
        .that()
        .resideInAPackage("obligo.client..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            packages(MODULES.subList(MODULES.indexOf("language"), MODULES.indexOf("client"))))
        .check(CLASSES);
  }

  @Test
  void storageNeedsNoneOfTheEngine() {
    noClasses()
        .that()
        .resideInAPackage("obligo.storage..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("obligo.engine..")
        .check(CLASSES);
  }

  @Test
  void kafkaStaysInsideItsConnector() {
    noClasses()
        .that()
        .resideOutsideOfPackage("obligo.kafka..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("org.apache.kafka..", "obligo.kafka..")
        .check(CLASSES);
  }

  @Test
  void replicationAndItsFilesStayInsideStorage() {
    noClasses()
        .that()
        .resideOutsideOfPackage("obligo.storage..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("org.apache.ratis..", "obligo.storage.raft", "obligo.storage.disk")
        .check(CLASSES);
  }

  @Test
  void theFormOfRecordsStaysInsideVerdicts() {
    noClasses()
        .that()
        .resideOutsideOfPackage("obligo.verdicts..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("obligo.verdicts.records")
        .check(CLASSES);
  }

  @Test
  void onlyRecordsUseTheArithmeticCoder() {
    noClasses()
        .that()
        .resideOutsideOfPackage("obligo.verdicts..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("obligo.verdicts.coding")
        .check(CLASSES);
  }

  @Test
  void theCoreHasNoIoThreadsClocksOrUnseededRandomness() {
    noClasses()
        .that()
        .resideInAnyPackage(CORE)
        .should()
        .dependOnClassesThat()
        .haveNameMatching(IMPURE_CLASSES)
        .orShould()
        .accessTargetWhere(
            DescribedPredicate.describe(
                "it reads the world",
                (JavaAccess<?> access) -> access.getTarget().getFullName().matches(IMPURE_MEMBERS)))
        .check(CLASSES);
  }

  @Test
  void theCoreSharesAtMostOneFlagWithOtherThreads() {
    assertThat(
            CLASSES.that(JavaClass.Predicates.resideInAnyPackage(CORE)).stream()
                .flatMap(each -> each.getFields().stream())
                .filter(field -> field.getModifiers().contains(JavaModifier.VOLATILE)))
        .hasSizeLessThanOrEqualTo(1);
  }

  private static String[] packages(List<String> modules) {
    return modules.stream().map(module -> "obligo." + module + "..").toArray(String[]::new);
  }
}
