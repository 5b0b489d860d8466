package io.gemlog.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.controller.Controller;
import io.gemlog.http.transport.HttpSettings;
import io.gemlog.runtime.Setting;
import io.gemlog.server.DataServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Keeps the tables of {@code docs/configuration.md} equal to the declared settings. */
final class ConfigurationDocumentTest {
  private static final Path DOCUMENT = Path.of("../../docs/configuration.md");
  private static final String FIRST_HEADING = "## Settings of every node\n";

  @Test
  void documentListsEverySetting() throws IOException {
    String document = Files.readString(DOCUMENT);
    String expected = document.substring(0, document.indexOf(FIRST_HEADING)) + formatTables();
    if (Boolean.getBoolean("updateDocs")) {
      Files.writeString(DOCUMENT, expected);
    }

    assertThat(Files.readString(DOCUMENT))
        .as(
            "update it with: ./mvnw test -pl tools/cli -am -Dtest=%s -DupdateDocs",
            getClass().getSimpleName())
        .isEqualTo(expected);
  }

  private static String formatTables() {
    List<Setting<?>> common =
        DataServer.SETTINGS.stream().filter(Controller.SETTINGS::contains).toList();
    return FIRST_HEADING
        + formatTable(Stream.concat(common.stream(), NodeProcess.SETTINGS.stream()))
        + "\n## Settings of data servers\n"
        + formatTable(DataServer.SETTINGS.stream().filter(setting -> !common.contains(setting)))
        + "\n## Settings of the HTTP API\n"
        + formatTable(HttpSettings.ALL.stream())
        + "\n## Settings of controllers\n"
        + formatTable(Controller.SETTINGS.stream().filter(setting -> !common.contains(setting)));
  }

  private static String formatTable(Stream<Setting<?>> settings) {
    return settings
        .map(ConfigurationDocumentTest::formatRow)
        .collect(Collectors.joining("", "\n| Setting | Default | Meaning |\n|---|---|---|\n", ""));
  }

  private static String formatRow(Setting<?> setting) {
    String value = setting.defaultValue();
    String defaultText = value == null ? "required" : value.isEmpty() ? "empty" : "`" + value + "`";
    return "| `%s` | %s | %s |\n".formatted(setting.name(), defaultText, setting.description());
  }
}
