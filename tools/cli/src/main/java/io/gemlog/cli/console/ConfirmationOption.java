package io.gemlog.cli.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import picocli.CommandLine.Option;

/** The {@code --yes} option of the commands that can destroy data. */
public final class ConfirmationOption {
  @Option(names = "--yes", description = "Do not ask for confirmation.")
  private boolean confirmed;

  /** Prints {@code consequence}, and throws unless the operator accepts it. */
  public void confirmConsequence(StandardStreams streams, String consequence) throws IOException {
    streams.error().println(consequence);
    if (confirmed) {
      return;
    }
    streams.error().println("Type \"yes\" to continue:");
    byte[] answer = new LineReader(streams.input(), /* keepCarriageReturn= */ false).readLine();
    if (answer == null || !new String(answer, UTF_8).strip().equalsIgnoreCase("yes")) {
      throw new IOException("not confirmed, so nothing was changed; a script can pass --yes");
    }
  }
}
