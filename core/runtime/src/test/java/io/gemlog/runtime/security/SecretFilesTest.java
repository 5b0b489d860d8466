package io.gemlog.runtime.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SecretFilesTest {
  private final TokenKeys oldKeys = TokenKeys.generate();
  private final TokenKeys newKeys = oldKeys.withNewKey().withoutKey(oldKeys.getNewestId());
  @TempDir Path directory;

  @Test
  void keyRemovedThroughSymbolicLinkLeavesItsTarget() throws IOException {
    Path target = directory.resolve("token.keys");
    oldKeys.writeTo(target);
    Path link = Files.createSymbolicLink(directory.resolve("link"), target.getFileName());

    newKeys.writeTo(link);

    assertThat(TokenKeys.readFrom(target).getIds()).isEqualTo(newKeys.getIds());
    assertThat(link).isSymbolicLink();
  }

  @Test
  void danglingSymbolicLinkIsRefused() throws IOException {
    Path link = Files.createSymbolicLink(directory.resolve("link"), Path.of("absent"));

    assertThatThrownBy(() -> newKeys.writeTo(link)).hasMessageContaining("regular file");
  }

  @Test
  void keyFileKeepsItsReaders() throws IOException {
    Path file = directory.resolve("token.keys");
    oldKeys.writeTo(file);
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
    if (Files.getAttribute(file, "unix:uid").equals(0)) {
      Files.setAttribute(file, "unix:uid", 1234);
      Files.setAttribute(file, "unix:gid", 1235);
    }
    var expectedAttributes = Files.readAttributes(file, "unix:uid,gid,mode");

    newKeys.writeTo(file);

    assertThat(Files.readAttributes(file, "unix:uid,gid,mode")).isEqualTo(expectedAttributes);
  }
}
