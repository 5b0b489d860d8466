package io.gemlog.runtime.security;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A value loaded from files. One thread reloads it, and any thread may read it. */
final class Reloadable<T> implements Supplier<T> {
  private static final Logger LOGGER = LoggerFactory.getLogger(Reloadable.class);

  /** Reads the value from its files. */
  interface Loader<T> {
    T load() throws IOException;
  }

  private final List<Path> files;
  private final Loader<T> loader;
  private List<ByteBuffer> contents;
  private String lastError = "";
  private volatile T value;

  Reloadable(List<Path> files, Loader<T> loader) throws IOException {
    this.files = files;
    this.loader = loader;
    this.contents = readContents(files);
    this.value = loader.load();
  }

  @Override
  public T get() {
    return value;
  }

  /** Keeps the previous value while the files are unreadable or invalid, as during a copy. */
  void reloadIfChanged() {
    try {
      List<ByteBuffer> newContents = readContents(files);
      if (!newContents.equals(contents)) {
        value = loader.load();
        contents = newContents;
        LOGGER.info("Reloaded files={}", files);
      }
      lastError = "";
    } catch (IOException | RuntimeException e) {
      if (!lastError.equals(e.toString())) {
        lastError = e.toString();
        LOGGER.warn("Keeping the previous contents of files={}: {}", files, lastError);
      }
    }
  }

  private static List<ByteBuffer> readContents(List<Path> files) throws IOException {
    List<ByteBuffer> contents = new ArrayList<>();
    for (Path file : files) {
      contents.add(ByteBuffer.wrap(Files.readAllBytes(file)));
    }
    return contents;
  }
}
