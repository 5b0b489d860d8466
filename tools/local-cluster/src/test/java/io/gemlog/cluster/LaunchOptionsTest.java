package io.gemlog.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LaunchOptionsTest {
  @Test
  void controllerOfASmallClusterSavesMemoryAndCompilation() {
    assertThat(createControllerCommand(/* serverCount= */ 16))
        .contains("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1")
        .doesNotContain("-XX:+UseG1GC");
  }

  @Test
  void controllerOfALargeClusterHasG1AndTheOptimizingCompiler() {
    assertThat(createControllerCommand(/* serverCount= */ 17))
        .contains("-XX:+UseG1GC")
        .doesNotContain("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");
  }

  private static List<String> createControllerCommand(int serverCount) {
    LaunchOptions options = new LaunchOptions();
    options.setServerCount(serverCount);
    return options.createCommand(NodeId.ofController(1), "-Dmarker", Map.of()).command();
  }
}
