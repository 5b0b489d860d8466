package io.gemlog.bench.result;

import static io.gemlog.protocol.Checks.checkArgument;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** The content of a result file: a run with its histograms, so that several can be merged. */
public record Report(String workload, HostFacts host, RunResult result) {
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .registerModule(
              new SimpleModule()
                  .addSerializer(Histogram.class, new HistogramWriter())
                  .addDeserializer(Histogram.class, new HistogramReader()));

  public static Report readFrom(Path file) throws IOException {
    try {
      Report report = MAPPER.readValue(Files.readAllBytes(file), Report.class);
      if (report == null || report.result == null) {
        throw new IOException("file=" + file + " holds no result");
      }
      return report;
    } catch (JsonProcessingException e) {
      throw new IOException("file=" + file + " is not a result: " + e.getOriginalMessage(), e);
    }
  }

  public void writeTo(Path file) throws IOException {
    MAPPER.writeValue(file.toFile(), this);
  }

  /** Merges the reports of generators that ran side by side. The host is that of the first. */
  public static Report merge(List<Report> parts) {
    Report first = parts.getFirst();
    for (Report part : parts) {
      checkArgument(
          part.workload.equals(first.workload),
          "results of workload=%s and workload=%s cannot be merged",
          first.workload,
          part.workload);
    }
    return new Report(
        first.workload, first.host, RunResult.merge(parts.stream().map(Report::result).toList()));
  }

  private static final class HistogramWriter extends JsonSerializer<Histogram> {
    @Override
    public void serialize(Histogram histogram, JsonGenerator output, SerializerProvider provider)
        throws IOException {
      ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
      int size = histogram.encodeIntoCompressedByteBuffer(buffer);
      output.writeBinary(buffer.array(), 0, size);
    }
  }

  private static final class HistogramReader extends JsonDeserializer<Histogram> {
    @Override
    public Histogram deserialize(JsonParser input, DeserializationContext context)
        throws IOException {
      try {
        return Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(input.getBinaryValue()), 0);
      } catch (DataFormatException e) {
        throw new IOException("a histogram is corrupt", e);
      }
    }
  }
}
