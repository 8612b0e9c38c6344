package dev.pawl.cli;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The dependency rules of all modules. It lives here because this module sees every other. */
@Tag("slow")
class ArchitectureTest {
  private static final int MAX_CLASSES_PER_PACKAGE = 30;
  private static final String FEATURE = "dev.pawl.engine.feature.Feature";
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.pawl");

  /** The code that the simulator runs, whose every input must come through an interface. */
  private static final DescribedPredicate<JavaClass> DETERMINISTIC_CLASSES =
      resideInAnyPackage(toPatterns("storage engine replication control server.core"))
          .and(DescribedPredicate.not(resideInAnyPackage(toPatterns("storage.local"))));

  private static final Pattern NONDETERMINISTIC_MEMBER =
      Pattern.compile(
          String.join(
              "|",
              "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|getenv|identityHashCode)\\(.*",
              "java\\.lang\\.Math\\.random\\(.*",
              "java\\.time\\.\\w+\\.(now|system\\w*)\\(.*",
              "java\\.util\\.(Random|SplittableRandom)\\.<init>\\(\\)",
              "java\\.util\\.UUID\\.randomUUID\\(.*",
              "java\\.util\\..*\\.parallel(Stream)?\\(.*"));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          protocol         | protocol
          sandbox          | protocol
          sandbox.api      | protocol
          sandbox.verifier | protocol
          storage          | protocol
          replication      | protocol storage
          engine           | protocol sandbox storage replication
          control          | protocol sandbox storage replication
          client           | protocol
          input            | protocol client
          backup           | protocol client
          connectors       | protocol client input server.local
          server.core      | protocol sandbox storage replication engine control
          server.config    | protocol client input
          server.loop      | protocol
          server.transport | protocol replication server.config server.core
          """)
  void dependsOnlyOnLowerLayers(String layer, String lowerLayers) {
    noClasses()
        .that()
        .resideInAnyPackage(toPatterns(layer))
        .should()
        .dependOnClassesThat(
            resideInAnyPackage("dev.pawl..")
                .and(
                    DescribedPredicate.not(
                        resideInAnyPackage(toPatterns(layer + " " + lowerLayers)))))
        .check(CLASSES);
  }

  @Test
  void packagesHaveNoCycle() {
    slices().matching("dev.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void packagesAreSmall() {
    assertThat(
            CLASSES.stream()
                .filter(JavaClass::isTopLevelClass)
                .filter(type -> !type.getSimpleName().equals("package-info"))
                .collect(groupingBy(JavaClass::getPackageName, counting())))
        .isNotEmpty()
        .allSatisfy(
            (name, classCount) ->
                assertThat(classCount).as(name).isLessThanOrEqualTo(MAX_CLASSES_PER_PACKAGE));
  }

  /** Any other class of the engine gets only the collaborators that it uses. */
  @Test
  void onlyFeaturesSeeTheScopesOfTheEngine() {
    noClasses()
        .that()
        .resideInAPackage("dev.pawl.engine.*..")
        .and()
        .resideOutsideOfPackage("dev.pawl.engine.feature")
        .and()
        .doNotImplement(FEATURE)
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "dev\\.pawl\\.engine\\..*\\.(LoopServices|ReplicaScope|LeaderScope|SharedServices)")
        .check(CLASSES);
  }

  @Test
  void onlyOneListNamesTheFeaturesOfTheEngine() {
    classes()
        .that()
        .implement(FEATURE)
        .should()
        .onlyBeAccessed()
        .byClassesThat(
            JavaClass.Predicates.implement(FEATURE).or(JavaClass.Predicates.simpleName("Features")))
        .check(CLASSES);
  }

  @Test
  void deterministicCodeUsesNoThreadSocketOrFile() {
    noClasses()
        .that(DETERMINISTIC_CLASSES)
        .should()
        .dependOnClassesThat()
        .haveNameMatching("(java\\.net|java\\.nio\\.channels|io\\.netty)\\.(?!URLEncoder$).*")
        .orShould()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.lang\\.Thread|java\\.io\\.\\w*File\\w*|java\\.security\\.SecureRandom"
                + "|java\\.nio\\.file\\.(?!Path$|\\w+Exception$).*|dev\\.pawl\\.storage\\.local\\..*"
                + "|java\\.util\\.Timer|java\\.util\\.concurrent\\."
                + "(Executors|ForkJoinPool|\\w*ThreadPoolExecutor|ThreadLocalRandom|locks\\..*)")
        .check(CLASSES);
  }

  @Test
  void deterministicCodeUsesNoSystemClockOrRandomness() {
    noClasses()
        .that(DETERMINISTIC_CLASSES)
        .should()
        .accessTargetWhere(
            DescribedPredicate.<JavaAccess<?>>describe(
                "the target is not deterministic",
                access ->
                    NONDETERMINISTIC_MEMBER.matcher(access.getTarget().getFullName()).matches()))
        .check(CLASSES);
  }

  private static String[] toPatterns(String layers) {
    return Arrays.stream(layers.split(" "))
        .map(layer -> "dev.pawl." + layer + "..")
        .toArray(String[]::new);
  }
}
