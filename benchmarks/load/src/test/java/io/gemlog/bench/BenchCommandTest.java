package io.gemlog.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class BenchCommandTest {
  @ParameterizedTest
  @CsvSource({
    "no-such-workload, workload=no-such-workload is neither a file nor one of [append-only",
    "fleet gemline, expected one workload",
    "fleet --rate 0, rate=0 is outside the range",
    "fleet --set shards=3, unknown workload keys [shards]",
    "fleet --partition 2/2, partition=2/2 needs 0 <= INDEX < COUNT",
    "fleet --partition 0/2 --search, --search cannot be used with --partition",
    "fleet --output no-such-directory/result.json, does not exist",
    "trace.json --duration 5, do not apply to traces"
  })
  void rejectsInvalidArgumentsBeforeItUsesACluster(String arguments, String expectedMessage) {
    StringWriter diagnostics = new StringWriter();

    int status =
        new CommandLine(new BenchCommand())
            .setErr(new PrintWriter(diagnostics))
            .execute(arguments.split(" ", -1));

    assertThat(status).isEqualTo(CommandLine.ExitCode.USAGE);
    assertThat(diagnostics.toString()).contains(expectedMessage);
  }
}
