package io.gemlog.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadTest {
  @Test
  void loadsEveryBuiltInWorkloadWithDistinctLogNames() throws IOException {
    for (String name : WorkloadFile.BUILT_IN_NAMES) {
      LogNames names = Workload.load(name, Map.of()).logs().names();
      assertThat(IntStream.range(0, 1000).mapToObj(names::getName)).doesNotHaveDuplicates();
    }
  }

  @Test
  void layersOverridesOnFileOnParent(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("mine.properties");
    Files.writeString(
        file, "\uFEFFextends=fleet\r\n\r\n# comment\r\nrate = 7 \r\nlogs.count=900\r\n\r\n");

    Workload workload = Workload.load(file.toString(), Map.of("logs.count", "800"));

    assertThat(workload.rate()).isEqualTo(7);
    assertThat(workload.logs().count()).isEqualTo(800);
    assertThat(workload.logs().activeCount()).isEqualTo(750);
    assertThat(workload.logs().zipfExponent()).isEqualTo(0.8);
  }

  @ParameterizedTest
  @CsvSource({
    "logs.cuont, 1, unknown workload keys [logs.cuont]",
    "rate, fast, rate=fast is not a number",
    "rate, NaN, rate=NaN is not a number",
    "rate, -1, rate=-1 is outside the range",
    "logs.count, 1.5, logs.count=1.5 is not an integer",
    "appends.meanBytes, 100, appends.meanBytes=100 is outside the range from 128",
    "appends.contended, yes, appends.contended=yes is neither true nor false",
    "logs.namePatterns, fixed, contains neither {id} nor {uuid}"
  })
  void namesTheInvalidKey(String key, String value, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Workload.load("gemline", Map.of(key, value)))
        .withMessageContaining(expectedMessage);
  }

  @Test
  void samplesLogNormalSizes() throws IOException {
    EntrySizes sizes =
        Workload.load("gemline", Map.of("appends.largeShare", "0")).appends().sizes();
    SplittableRandom random = new SplittableRandom(1);

    int[] samples = IntStream.generate(() -> sizes.sampleBytes(random)).limit(200_000).toArray();

    Arrays.sort(samples);
    assertThat(samples[samples.length / 2]).isBetween(125, 131);
    assertThat(Arrays.stream(samples).average().orElseThrow()).isBetween(250.0, 262.0);
  }

  @Test
  void partitionsOfZipfDistributionKeepItsSkew() {
    ZipfSampler even = new ZipfSampler(4, 1, new Partition(0, 2));
    ZipfSampler odd = new ZipfSampler(4, 1, new Partition(1, 2));
    SplittableRandom random = new SplittableRandom(1);

    long topCount = IntStream.range(0, 100_000).filter(_ -> even.sampleIndex(random) == 0).count();

    // The weights are 1, 1/2, 1/3 and 1/4, so the top rank has 12/25 of the whole.
    assertThat(even.getShare() + odd.getShare()).isCloseTo(1, within(1e-9));
    assertThat(even.getShare() * topCount / 100_000).isCloseTo(0.48, within(0.01));
  }
}
