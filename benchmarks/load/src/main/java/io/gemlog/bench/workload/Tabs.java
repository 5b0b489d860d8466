package io.gemlog.bench.workload;

import static io.gemlog.protocol.Checks.checkArgument;

import io.gemlog.protocol.Limits;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/**
 * The browser tabs of a {@link Workload}, which replace its other traffic. Each component is a key
 * of the workload file.
 *
 * @param count the open tabs at the workload's rate, over all generator processes
 * @param yjs whether a tab also sends what the Yjs provider adds to the client's traffic
 */
public record Tabs(
    int count,
    Duration meanLifetime,
    int openEntries,
    boolean yjs,
    Rooms rooms,
    Burst typing,
    double draggingShare,
    Burst dragging,
    int dragBytes,
    Presence presence,
    List<URI> urls,
    List<String> localAddresses) {
  private static final int MAX_COUNT = 10_000_000;
  private static final int MAX_ROOM_SIZE = 100_000;

  /** Which tabs share a document, and which of them edit it. */
  public record Rooms(
      int maxSize,
      double sizeExponent,
      double idleShare,
      double editorShare,
      int maxEditors,
      int largeRoomTabs,
      int largeRoomEditors) {}

  /** Actions in quick succession. The length is geometric, and the gaps are exponential. */
  public record Burst(double meanLength, Duration meanGap) {
    static Burst readFrom(WorkloadFile file, String prefix) {
      return new Burst(
          file.getDouble(prefix + ".burstLength", 1, 100_000),
          file.getSeconds(prefix + ".burstGapSeconds", 0, Workload.MAX_SECONDS));
    }
  }

  /**
   * The cursor moves of editors. {@code usesLog} selects the awareness log of release 0.2.0, in
   * which every tab also renews its state.
   */
  public record Presence(
      Burst moves, Duration meanPeriod, Duration renewalPeriod, int bytes, boolean usesLog) {}

  static Tabs readFrom(WorkloadFile file) {
    int largeRoomTabs = file.getInt("tabs.largeRoom.count", 0, MAX_ROOM_SIZE);
    return new Tabs(
        file.getInt("tabs.count", 0, MAX_COUNT),
        file.getSeconds("tabs.meanSeconds", 0, Workload.MAX_SECONDS),
        file.getInt("tabs.openEntries", 1, Limits.MAX_BATCH_ENTRIES),
        file.getBoolean("tabs.yjs"),
        new Rooms(
            file.getInt("rooms.maxSize", 1, MAX_ROOM_SIZE),
            file.getDouble("rooms.sizeExponent", -100, 100),
            file.getShare("rooms.idleShare"),
            file.getShare("rooms.editorShare"),
            file.getInt("rooms.maxEditors", 1, MAX_ROOM_SIZE),
            largeRoomTabs,
            file.getInt("tabs.largeRoom.editors", 0, largeRoomTabs)),
        Burst.readFrom(file, "typing"),
        file.getShare("dragging.share"),
        Burst.readFrom(file, "dragging"),
        file.getInt("dragging.bytes", EntrySizes.MIN_BYTES, 1 << 16),
        new Presence(
            Burst.readFrom(file, "cursors"),
            file.getSeconds("cursors.periodSeconds", 0, Workload.MAX_SECONDS),
            file.getSeconds("cursors.renewalSeconds", 0, Workload.MAX_SECONDS),
            file.getInt("cursors.bytes", EntrySizes.MIN_BYTES, 4096),
            file.getBoolean("cursors.usesLog")),
        splitList(file.getText("tabs.urls")).stream().map(Tabs::parseUrl).toList(),
        splitList(file.getText("tabs.localAddresses")));
  }

  private static List<String> splitList(String text) {
    return Arrays.stream(text.split(",", -1)).map(String::strip).filter(s -> !s.isEmpty()).toList();
  }

  private static URI parseUrl(String text) {
    checkArgument(
        text.matches("https?://[^/]+:[0-9]{1,5}"),
        "tabs.urls: url=%s is not http://HOST:PORT or https://HOST:PORT",
        text);
    return URI.create(text);
  }

  public boolean isEnabled() {
    return count > 0;
  }
}
