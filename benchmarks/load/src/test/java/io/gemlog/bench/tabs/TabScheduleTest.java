package io.gemlog.bench.tabs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.gemlog.bench.workload.Partition;
import io.gemlog.bench.workload.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TabScheduleTest {
  @Test
  void roomsHaveUnevenSizesAndGrowWithTheRate() throws IOException {
    Workload workload = Workload.load("tabs", Map.of());

    List<RoomPlan> rooms = RoomPlan.createPlans(workload, 100 * workload.rate(), Partition.ALL);

    assertThat(rooms.stream().mapToInt(RoomPlan::tabCount).sum()).isEqualTo(100_000);
    assertThat(rooms.getFirst().tabCount()).isBetween(900, 1000);
    assertThat(rooms.getLast().tabCount()).isEqualTo(1);
    assertThat(rooms.stream().filter(room -> room.editorCount() == 0).count())
        .isCloseTo(rooms.size() / 2, withinPercentage(1));
  }

  @Test
  void editsArriveAtTheRate() throws IOException {
    List<String> actions = listActions(Partition.ALL);

    assertThat(actions.stream().filter(line -> line.matches(".* (TYPE|DRAG) .*")).count())
        .isCloseTo(300 * 200, withinPercentage(5));
    assertThat(actions).anyMatch(line -> line.matches(".* TYPE [0-9]{4,}"));
    assertThat(actions).anyMatch(line -> line.contains(" MOVE_CURSOR "));
    assertThat(actions.stream().filter(line -> line.contains(" OPEN ")).count())
        .isCloseTo(1000 + 1000 * 200 / 300, withinPercentage(5));
  }

  @Test
  void partitionsDivideTheSameActions() throws IOException {
    Stream<String> parts =
        Stream.concat(
            listActions(new Partition(0, 2)).stream(), listActions(new Partition(1, 2)).stream());

    assertThat(parts.sorted().toList())
        .isEqualTo(listActions(Partition.ALL).stream().sorted().toList());
  }

  private static List<String> listActions(Partition partition) throws IOException {
    Workload workload =
        Workload.load("tabs", Map.of("warmupSeconds", "0", "durationSeconds", "200"));
    StringWriter schedule = new StringWriter();
    ScheduleWriter.printSchedule(workload, partition, /* seed= */ 1, new PrintWriter(schedule));
    return schedule.toString().lines().skip(1).toList();
  }
}
