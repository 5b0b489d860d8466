package io.gemlog.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.runtime.Setting;
import io.gemlog.runtime.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SettingsLoaderTest {
  private static final Setting<Integer> QUEUE_SIZE = Setting.ofCount("queue-size", null, "");
  private static final Setting<String> ZONE = Setting.ofText("zone", "default", "");
  private static final Setting<Boolean> VERBOSE = Setting.ofBoolean("verbose", "");
  private static final SettingsLoader LOADER =
      new SettingsLoader(List.of(QUEUE_SIZE, ZONE, VERBOSE));

  @TempDir Path directory;

  @Test
  void flagsOverrideTheEnvironmentWhichOverridesTheFile() throws IOException {
    Path file = writeFile("queue-size=1");
    Map<String, String> environment = Map.of("GEMLOG_QUEUE_SIZE", "2");
    Map<String, String> flags = Map.of("queue-size", "3");

    assertThat(LOADER.loadSettings(Map.of(), Map.of(), file).get(QUEUE_SIZE)).isEqualTo(1);
    assertThat(LOADER.loadSettings(Map.of(), environment, file).get(QUEUE_SIZE)).isEqualTo(2);
    assertThat(LOADER.loadSettings(flags, environment, file).get(QUEUE_SIZE)).isEqualTo(3);
  }

  @Test
  void serviceLinkOfKubernetesIsNoSetting() throws IOException {
    Map<String, String> environment = Map.of("GEMLOG_QUEUE_SIZE", "tcp://10.0.0.11:7401");

    assertThat(
            LOADER.loadSettings(Map.of(), environment, writeFile("queue-size=1")).get(QUEUE_SIZE))
        .isEqualTo(1);
  }

  @Test
  void fileMayHaveByteOrderMarkCrlfBlankLinesAndAnyCase() throws IOException {
    Path file =
        writeFile("\uFEFFQueue_Size = 5 \r\n\r\n# comment\r\n  ZONE:\u00A0Zürich\r\nverbose=True");
    Map<String, String> environment = Map.of("GEMLOG_CONFIG", file.toString(), "GEMLOG_ZONE", "");

    Settings settings = LOADER.loadSettings(Map.of(), environment, null);

    assertThat(settings.get(QUEUE_SIZE)).isEqualTo(5);
    assertThat(settings.get(ZONE)).isEqualTo("Zürich");
    assertThat(settings.get(VERBOSE)).isTrue();
  }

  @Test
  void errorsNameTheKeys() {
    assertThatThrownBy(() -> loadFile("queue-size=1\nzoen=a\nport=1"))
        .hasMessageContaining("unknown keys [port, zoen]");
    assertThatThrownBy(() -> loadFile("zone=a\nZone=b")).hasMessageContaining("key zone");
    assertThatThrownBy(() -> loadFile("zone=a\nzone=b")).hasMessageContaining("zone is set twice");
    assertThatThrownBy(() -> loadFile("zone = a # east")).hasMessageContaining("its own line");
    assertThatThrownBy(() -> loadFile("zone = \"a\"")).hasMessageContaining("no quotes");
    assertThatThrownBy(() -> loadFile("zone=a")).hasMessageContaining("queue-size is required");
    assertThatThrownBy(() -> loadFile("queue-size=-1")).hasMessageContaining("queue-size=\"-1\"");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"\"/data\"", "“/data”", "„/data“", "/data # volume", "~/data", "$HOME/data"})
  void shellSyntaxIsRefusedInTheFileAndTheEnvironment(String value) {
    Map<String, String> environment = Map.of("GEMLOG_QUEUE_SIZE", "1", "GEMLOG_ZONE", value);

    assertThatThrownBy(() -> loadFile("queue-size=1\nzone=" + value))
        .hasMessageContaining("zone=" + value);
    assertThatThrownBy(() -> LOADER.loadSettings(Map.of(), environment, null))
        .hasMessageContaining("GEMLOG_ZONE=" + value);
  }

  @Test
  void unexpandedTextIsRefusedInFlagsAndWithinVariables() {
    assertThatThrownBy(() -> LOADER.loadSettings(Map.of("zone", "~/a"), Map.of(), null))
        .hasMessageContaining("not expanded");
    for (String value :
        List.of(
            "a/${HOSTNAME}",
            " \"a\"",
            "a/$HOSTNAME",
            "a/$(hostname)",
            "a# SSD",
            "a // SSD",
            "a;",
            "a\"")) {
      assertThatThrownBy(() -> LOADER.loadSettings(Map.of(), Map.of("GEMLOG_ZONE", value), null))
          .hasMessageContaining("not expanded");
    }
  }

  @Test
  void directoryIsRefusedWithItsPath() {
    assertThatThrownBy(() -> LOADER.loadSettings(Map.of(), Map.of(), directory))
        .hasMessageContaining(directory + " is a directory");
  }

  private Settings loadFile(String text) throws IOException {
    return LOADER.loadSettings(Map.of(), Map.of(), writeFile(text));
  }

  private Path writeFile(String text) throws IOException {
    return Files.writeString(directory.resolve("node.properties"), text);
  }
}
