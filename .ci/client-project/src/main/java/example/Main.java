package example;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.Entry;

/** Appends two entries to the cluster at the address in the first argument, and prints them. */
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    try (GemlogClient client = GemlogClient.builder(arguments[0]).build()) {
      long last = client.append("doc/7", "first".getBytes(UTF_8)).join().lastEntryNumber();
      client.appendIf("doc/7", last, "second".getBytes(UTF_8)).join();
      for (Entry entry : client.read("doc/7", 1, 10).join().entries()) {
        System.out.println(entry.number() + "=" + new String(entry.data(), UTF_8));
      }
    }
  }
}
