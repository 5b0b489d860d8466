package io.gemlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.gemlog.cli.console.StandardStreams;
import io.gemlog.cluster.LocalCluster;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The exit status and the output of one {@code gemlog} command. */
public record CommandResult(int exitStatus, byte[] output, String error) {
  /** Runs the command in this JVM, with empty input. */
  public static CommandResult runCommand(String... arguments) {
    return runCommand(new byte[0], arguments);
  }

  public static CommandResult runCommand(byte[] input, String... arguments) {
    return runCommand(new ByteArrayInputStream(input), arguments);
  }

  public static CommandResult runCommand(InputStream input, String... arguments) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    ByteArrayOutputStream error = new ByteArrayOutputStream();
    StandardStreams streams =
        new StandardStreams(input, output, new PrintStream(error, true, UTF_8));
    int exitStatus = GemlogCommand.runCommand(streams, arguments);
    return new CommandResult(exitStatus, output.toByteArray(), error.toString(UTF_8));
  }

  /** Returns a builder that runs the command as a process of its own. */
  public static ProcessBuilder createProcess(String... arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("--enable-native-access=ALL-UNNAMED");
    command.add("--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED");
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.add(GemlogCommand.class.getName());
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command);
  }

  /** Lays out a distribution of this JVM's classes in {@code directory}; returns its launcher. */
  public static Path installLauncher(Path directory) throws IOException {
    Path libraries = Files.createDirectory(directory.resolve("lib"));
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest
        .getMainAttributes()
        .put(
            Attributes.Name.CLASS_PATH,
            Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(element -> Path.of(element).toUri().toString())
                .collect(Collectors.joining(" ")));
    new JarOutputStream(Files.newOutputStream(libraries.resolve("classes.jar")), manifest).close();
    try (InputStream options = LocalCluster.class.getResourceAsStream("common.jvm-options")) {
      Files.copy(options, libraries.resolve("common.jvm-options"));
    }
    Path launcher = Files.createDirectory(directory.resolve("bin")).resolve("gemlog");
    return Files.copy(Path.of("../../gemlog"), launcher);
  }

  /** Runs a process whose standard error fits in a pipe's buffer. */
  public static CommandResult runProcess(ProcessBuilder builder)
      throws IOException, InterruptedException {
    Process process = builder.start();
    process.getOutputStream().close();
    byte[] output = process.getInputStream().readAllBytes();
    String error = new String(process.getErrorStream().readAllBytes(), UTF_8);
    return new CommandResult(process.waitFor(), output, error);
  }

  /** Asserts success and returns the output. */
  public String assertSuccess() {
    assertThat(exitStatus).as("exit status; standard error: %s", error).isZero();
    return new String(output, UTF_8);
  }

  public JsonNode parseJson() throws IOException {
    return new ObjectMapper().readTree(assertSuccess());
  }

  public void assertFailure(int expectedStatus, String... expectedFragments) {
    assertThat(exitStatus).as("exit status; standard error: %s", error).isEqualTo(expectedStatus);
    assertThat(error).contains(expectedFragments).doesNotContain("\tat ");
    assertThat(output).isEmpty();
  }
}
