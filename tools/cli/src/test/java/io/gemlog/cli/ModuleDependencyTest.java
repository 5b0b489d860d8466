package io.gemlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPathConstants;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.w3c.dom.NodeList;

/** The compiler keeps a module to the dependencies that it declares, and this limits those. */
final class ModuleDependencyTest {
  private static final String MODULE_DEPENDENCIES =
      "/project/dependencies/dependency[groupId='io.gemlog' and not(scope='test')]/artifactId";
  private static final Pattern STORAGE_SUBPACKAGE =
      Pattern.compile("io\\.gemlog\\.storage\\.[a-z]");

  @ParameterizedTest
  @CsvSource({
    "core/protocol, ''",
    "core/runtime, protocol",
    "testing/simulator, runtime",
    "server/storage, runtime",
    "server/replication, storage",
    "server/service, replication",
    "server/controller, runtime",
    "client/java, runtime",
    "server/http, client",
    "tools/backup, client",
    "tools/local-cluster, client",
    "benchmarks/load, client cluster",
    "testing/black-box, client cluster"
  })
  void moduleDependsOnlyOnLowerLayers(String directory, String permitted) throws Exception {
    var pom =
        DocumentBuilderFactory.newInstance()
            .newDocumentBuilder()
            .parse(Path.of("../..", directory, "pom.xml").toFile());
    var nodes =
        (NodeList)
            XPathFactory.newInstance()
                .newXPath()
                .evaluate(MODULE_DEPENDENCIES, pom, XPathConstants.NODESET);

    assertThat(
            IntStream.range(0, nodes.getLength())
                .mapToObj(index -> nodes.item(index).getTextContent().replace("gemlog-", "")))
        .isSubsetOf(Set.of(permitted.split(" ")));
  }

  /** The classes of these subpackages are public only for each other. */
  @ParameterizedTest
  @ValueSource(strings = {"server/replication", "server/service", "tools/cli"})
  void moduleUsesNoSubpackageOfTheStorage(String directory) throws IOException {
    try (Stream<Path> files = Files.walk(Path.of("../..", directory, "src/main/java"))) {
      assertThat(files.filter(Files::isRegularFile))
          .isNotEmpty()
          .allSatisfy(
              file ->
                  assertThat(STORAGE_SUBPACKAGE.matcher(Files.readString(file)).find())
                      .as("file=%s refers to a subpackage of io.gemlog.storage", file)
                      .isFalse());
    }
  }
}
