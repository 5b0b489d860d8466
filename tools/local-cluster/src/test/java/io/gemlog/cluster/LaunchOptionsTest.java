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

  @Test
  void theYoungGenerationGrowsWithMoreThanTwoCores() {
    assertThat(createServerCommand(List.of(0, 1, 2, 3)))
        .containsSubsequence("-XX:MaxNewSize=256m", "-XX:MaxNewSize=512m");
  }

  @Test
  void onlyAServerOfOneCoreInlinesLess() {
    assertThat(createServerCommand(List.of(0))).contains("-XX:FreqInlineSize=50");
    assertThat(createServerCommand(List.of(0, 1))).doesNotContain("-XX:FreqInlineSize=50");
  }

  private static List<String> createServerCommand(List<Integer> cores) {
    NodeId id = NodeId.ofServer(1);
    return new LaunchOptions().pinNode(id, cores).createCommand(id, "-Dmarker", Map.of()).command();
  }

  private static List<String> createControllerCommand(int serverCount) {
    LaunchOptions options = new LaunchOptions();
    options.setServerCount(serverCount);
    return options.createCommand(NodeId.ofController(1), "-Dmarker", Map.of()).command();
  }
}
