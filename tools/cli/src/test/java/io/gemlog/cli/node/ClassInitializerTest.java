package io.gemlog.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClassInitializerTest {
  private static final List<String> FAILOVER_CLASSES =
      List.of(
          "io.gemlog.protocol.message.ClientMessage$RequireHistory",
          "io.gemlog.replication.witness.Segment",
          "io.gemlog.server.WriteQueues$ClientQueue");

  /** Shares no class of the product with the other tests. */
  private static final class IsolatedLoader extends URLClassLoader {
    IsolatedLoader() throws IOException {
      super(new URL[0], ClassLoader.getPlatformClassLoader());
      for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
        addURL(Path.of(entry).toUri().toURL());
      }
    }

    boolean isLoaded(String name) {
      return findLoadedClass(name) != null;
    }
  }

  @Test
  void loadsTheClassesThatOnlyAFailoverUses() throws IOException, ReflectiveOperationException {
    try (IsolatedLoader loader = new IsolatedLoader()) {
      Method initializer =
          loader
              .loadClass(ClassInitializer.class.getName())
              .getDeclaredMethod("initializeServerClasses");
      initializer.setAccessible(true);
      assertThat(FAILOVER_CLASSES).noneMatch(loader::isLoaded);

      initializer.invoke(null);

      assertThat(FAILOVER_CLASSES).allMatch(loader::isLoaded);
    }
  }
}
