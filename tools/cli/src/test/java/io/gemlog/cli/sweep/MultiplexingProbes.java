package io.gemlog.cli.sweep;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The limits of concurrent requests on HTTP/2 connections or WebSockets. */
record MultiplexingProbes(Framing framing) {
  private static final byte[] NOTHING = new byte[0];

  List<Probe> createProbes() {
    String prefix = framing.name().toLowerCase(Locale.ROOT) + "/";
    return List.of(
        new Probe(
            prefix + "control-frames",
            sweep ->
                createFlood(sweep, NOTHING, framing.encodeControlFrames()).runBothModes(sweep)),
        new Probe(prefix + "largest-heads", this::openLiveReads),
        new Probe(prefix + "reads", this::readLargestLog),
        new Probe(prefix + "aborts", this::abortReads),
        new Probe(prefix + "smallest-parts", sweep -> sendEndlessBodies(sweep, 1)),
        new Probe(prefix + "largest-parts", sweep -> sendEndlessBodies(sweep, 16 << 10)));
  }

  private void openLiveReads(Sweep sweep) throws Exception {
    String target =
        HttpProbes.createSmallLog(sweep) + "?offset=now&live=sse" + HttpProbes.LONGEST_QUERY;
    List<String> fields = new ArrayList<>(createFields("GET", target));
    fields.addAll(HttpProbes.LARGEST_HEADERS);
    createFlood(
            sweep, Flood.joinBytes(1000, index -> framing.encodeHead(index, fields, true)), NOTHING)
        .runBothModes(sweep);
  }

  private void readLargestLog(Sweep sweep) throws Exception {
    String log = WriteProbes.createLargestLog(sweep);
    createFlood(sweep, Flood.joinBytes(1000, index -> encodeRead(log, index)), NOTHING)
        .runBothModes(sweep);
  }

  private void abortReads(Sweep sweep) throws Exception {
    String log = WriteProbes.createLargestLog(sweep);
    byte[] requests =
        Flood.joinBytes(
            50_000, index -> Flood.joinBytes(encodeRead(log, index), framing.encodeAbort(index)));
    createFlood(sweep, requests, NOTHING).runBothModes(sweep);
  }

  /** Half of the reads return the largest entry, and the others distinct pages of small ones. */
  private byte[] encodeRead(String log, int index) {
    return framing.encodeHead(
        index, createFields("GET", log + "?format=entries&offset=" + index % 2 * index), true);
  }

  private void sendEndlessBodies(Sweep sweep, int partBytes) throws Exception {
    List<String> fields = createFields("POST", HttpProbes.createSmallLog(sweep));
    createFlood(
            sweep,
            Flood.joinBytes(100, index -> framing.encodeHead(index, fields, false)),
            Flood.joinBytes(100, index -> framing.encodeBodyPart(index, partBytes)))
        .runBothModes(sweep);
  }

  private static List<String> createFields(String method, String target) {
    return List.of(
        ":method",
        method,
        ":path",
        HttpProbes.STREAM_PATH + target,
        "content-type",
        HttpProbes.BINARY);
  }

  private Flood createFlood(Sweep sweep, byte[] initial, byte[] repeated) {
    return HttpProbes.createFlood(sweep, initial, repeated)
        .withHandshake(
            socket -> {
              socket.getOutputStream().write(framing.encodePreamble());
              socket
                  .getInputStream()
                  .skipNBytes(1); // Waits until the server has switched protocols.
            });
  }
}
