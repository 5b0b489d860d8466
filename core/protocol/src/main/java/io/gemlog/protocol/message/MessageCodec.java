package io.gemlog.protocol.message;

import static io.gemlog.protocol.Checks.checkState;
import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Encodes a message as a one-byte type tag followed by its fields. */
public final class MessageCodec {
  /** Precedes a byte that gives the protocol version of the rest of the frame. */
  private static final int VERSION_TAG = 15;

  private static final Map<Class<?>, Integer> TAGS = new HashMap<>();
  private static final List<@Nullable Function<ByteReader, ? extends Message>> DECODERS =
      new ArrayList<>(Collections.nCopies(256, null));

  static {
    registerType(1, SessionMessage.Hello.class, SessionMessage.Hello::readFrom);
    registerType(2, SessionMessage.Goodbye.class, SessionMessage.Goodbye::readFrom);
    registerType(3, SessionMessage.Ping.class, SessionMessage.Ping::readFrom);
    registerType(4, SessionMessage.Pong.class, SessionMessage.Pong::readFrom);
    registerType(5, SessionMessage.FetchView.class, SessionMessage.FetchView::readFrom);
    registerType(6, SessionMessage.ViewUpdate.class, SessionMessage.ViewUpdate::readFrom);
    registerType(7, SessionMessage.Relay.class, SessionMessage.Relay::readFrom);
    registerType(16, ClientMessage.Write.class, ClientMessage.Write::readFrom);
    registerType(17, ClientMessage.WriteResult.class, ClientMessage.WriteResult::readFrom);
    registerType(18, ClientMessage.Read.class, ClientMessage.Read::readFrom);
    registerType(19, ClientMessage.ReadResult.class, ClientMessage.ReadResult::readFrom);
    registerType(20, ClientMessage.ListLogs.class, ClientMessage.ListLogs::readFrom);
    registerType(21, ClientMessage.ListResult.class, ClientMessage.ListResult::readFrom);
    registerType(22, ClientMessage.Subscribe.class, ClientMessage.Subscribe::readFrom);
    registerType(23, ClientMessage.GrantCredit.class, ClientMessage.GrantCredit::readFrom);
    registerType(24, ClientMessage.Unsubscribe.class, ClientMessage.Unsubscribe::readFrom);
    registerType(25, ClientMessage.Delivery.class, ClientMessage.Delivery::readFrom);
    registerType(26, ClientMessage.Refusal.class, ClientMessage.Refusal::readFrom);
    registerType(27, ClientMessage.SharedDelivery.class, ClientMessage.SharedDelivery::readFrom);

    registerType(
        45, ClientMessage.SealedReadResult.class, ClientMessage.SealedReadResult::readFrom);
    registerType(200, ClientMessage.VerifyCursor.class, ClientMessage.VerifyCursor::readFrom);
    registerType(201, ClientMessage.SubscribedLog.class, ClientMessage.SubscribedLog::readFrom);
    registerType(220, ClientMessage.ReadSnapshot.class, ClientMessage.ReadSnapshot::readFrom);
    registerType(230, ClientMessage.ReadFeed.class, ClientMessage.ReadFeed::readFrom);
    registerType(231, ClientMessage.FeedResult.class, ClientMessage.FeedResult::readFrom);
    registerType(240, ClientMessage.AwaitTakeover.class, ClientMessage.AwaitTakeover::readFrom);
    registerType(210, PresenceMessage.WatchPresence.class, PresenceMessage.WatchPresence::readFrom);
    registerType(211, PresenceMessage.SetPresence.class, PresenceMessage.SetPresence::readFrom);
    registerType(
        212, PresenceMessage.PresenceUpdate.class, PresenceMessage.PresenceUpdate::readFrom);
    registerType(
        213, PresenceMessage.PresenceRefusal.class, PresenceMessage.PresenceRefusal::readFrom);
    registerType(44, ClientMessage.RequireHistory.class, ClientMessage.RequireHistory::readFrom);
    registerType(40, ClientMessage.EraseData.class, ClientMessage.EraseData::readFrom);
    registerType(46, ClientMessage.FetchStatistics.class, ClientMessage.FetchStatistics::readFrom);
    registerType(
        47, ClientMessage.StatisticsResult.class, ClientMessage.StatisticsResult::readFrom);
    registerType(48, PeerMessage.Heartbeat.class, PeerMessage.Heartbeat::readFrom);
    registerType(49, PeerMessage.ViewMarker.class, PeerMessage.ViewMarker::readFrom);
    registerType(
        50, PeerMessage.ConfirmationRequest.class, PeerMessage.ConfirmationRequest::readFrom);
    registerType(51, PeerMessage.Confirmation.class, PeerMessage.Confirmation::readFrom);
    registerType(52, PeerMessage.RequestStream.class, PeerMessage.RequestStream::readFrom);
    registerType(53, PeerMessage.StartStream.class, PeerMessage.StartStream::readFrom);
    registerType(54, PeerMessage.Replicate.class, PeerMessage.Replicate::readFrom);
    registerType(55, PeerMessage.Commit.class, PeerMessage.Commit::readFrom);
    registerType(56, PeerMessage.Acknowledge.class, PeerMessage.Acknowledge::readFrom);

    registerType(58, PeerMessage.FetchSnapshot.class, PeerMessage.FetchSnapshot::readFrom);
    registerType(59, PeerMessage.SnapshotResult.class, PeerMessage.SnapshotResult::readFrom);
    registerType(60, PeerMessage.FetchChanges.class, PeerMessage.FetchChanges::readFrom);
    registerType(61, PeerMessage.ChangesResult.class, PeerMessage.ChangesResult::readFrom);
    registerType(62, PeerMessage.LatencyProbe.class, PeerMessage.LatencyProbe::readFrom);
    registerType(63, PeerMessage.OfferHandoff.class, PeerMessage.OfferHandoff::readFrom);
    registerType(64, PeerMessage.AcceptHandoff.class, PeerMessage.AcceptHandoff::readFrom);
    registerType(65, PeerMessage.PageFragment.class, PeerMessage.PageFragment::readFrom);
    registerType(66, PeerMessage.FetchFragment.class, PeerMessage.FetchFragment::readFrom);
    registerType(74, PeerMessage.Inventory.class, PeerMessage.Inventory::readFrom);
    registerType(75, PeerMessage.FetchRecords.class, PeerMessage.FetchRecords::readFrom);
    registerType(76, PeerMessage.RecordsResult.class, PeerMessage.RecordsResult::readFrom);
    registerType(77, PeerMessage.FetchInventory.class, PeerMessage.FetchInventory::readFrom);
    registerType(78, PeerMessage.InventoryResult.class, PeerMessage.InventoryResult::readFrom);
    registerType(79, PeerMessage.AppointmentStored.class, PeerMessage.AppointmentStored::readFrom);
    registerType(69, PeerMessage.PauseNotice.class, PeerMessage.PauseNotice::readFrom);
    registerType(70, PeerMessage.Leaving.class, PeerMessage.Leaving::readFrom);
    registerType(71, PeerMessage.SpaceReport.class, PeerMessage.SpaceReport::readFrom);
    registerType(80, ControlMessage.Leadership.class, ControlMessage.Leadership::readFrom);
    registerType(81, ControlMessage.Register.class, ControlMessage.Register::readFrom);
    registerType(82, ControlMessage.Report.class, ControlMessage.Report::readFrom);
    registerType(83, ControlMessage.Propose.class, ControlMessage.Propose::readFrom);
    registerType(84, ControlMessage.RaiseFloors.class, ControlMessage.RaiseFloors::readFrom);
    registerType(85, ControlMessage.FloorsRaised.class, ControlMessage.FloorsRaised::readFrom);
    registerType(
        104, ControlMessage.FetchRecoveries.class, ControlMessage.FetchRecoveries::readFrom);
    registerType(
        105, ControlMessage.RecoveriesResult.class, ControlMessage.RecoveriesResult::readFrom);
    registerType(99, ControlMessage.StoredView.class, ControlMessage.StoredView::readFrom);
    registerType(
        93, ControlMessage.UndecidedProposals.class, ControlMessage.UndecidedProposals::readFrom);
    registerType(94, ControlMessage.SlowServers.class, ControlMessage.SlowServers::readFrom);
    registerType(
        96, ControlMessage.PeerObservation.class, ControlMessage.PeerObservation::readFrom);
    registerType(
        97, ControlMessage.RequestObservation.class, ControlMessage.RequestObservation::readFrom);
    registerType(95, ControlMessage.ShardAlerts.class, ControlMessage.ShardAlerts::readFrom);
    registerType(
        112, ControllerMessage.RaftEnvelope.class, ControllerMessage.RaftEnvelope::readFrom);
    registerType(113, ControllerMessage.Probe.class, ControllerMessage.Probe::readFrom);
    registerType(114, ControllerMessage.ProbeResult.class, ControllerMessage.ProbeResult::readFrom);
    registerType(115, ControllerMessage.Fragment.class, ControllerMessage.Fragment::readFrom);
    registerType(116, ControllerMessage.Padding.class, ControllerMessage.Padding::readFrom);
    registerType(120, ArbiterMessage.RequestVote.class, ArbiterMessage.RequestVote::readFrom);
    registerType(121, ArbiterMessage.RecordLogEnd.class, ArbiterMessage.RecordLogEnd::readFrom);
    registerType(122, ArbiterMessage.ArbiterState.class, ArbiterMessage.ArbiterState::readFrom);
    registerType(128, AdminMessage.Bootstrap.class, AdminMessage.Bootstrap::readFrom);
    registerType(129, AdminMessage.GetStatus.class, AdminMessage.GetStatus::readFrom);
    registerType(130, AdminMessage.SetDrainState.class, AdminMessage.SetDrainState::readFrom);
    registerType(131, AdminMessage.DeclareLost.class, AdminMessage.DeclareLost::readFrom);
    registerType(132, AdminMessage.Salvage.class, AdminMessage.Salvage::readFrom);
    registerType(133, AdminMessage.ForceRecovery.class, AdminMessage.ForceRecovery::readFrom);

    registerType(202, AdminMessage.AwaitCursorReset.class, AdminMessage.AwaitCursorReset::readFrom);
    registerType(153, AdminMessage.ImportLoss.class, AdminMessage.ImportLoss::readFrom);
    registerType(154, AdminMessage.Reopen.class, AdminMessage.Reopen::readFrom);
    registerType(134, AdminMessage.AdminResult.class, AdminMessage.AdminResult::readFrom);
    registerType(143, AdminMessage.AcceptLoss.class, AdminMessage.AcceptLoss::readFrom);
    registerType(135, AdminMessage.StatusResult.class, AdminMessage.StatusResult::readFrom);
    registerType(
        151, AdminMessage.ReserveEntryNumbers.class, AdminMessage.ReserveEntryNumbers::readFrom);
    registerType(109, ControlMessage.AdvanceTime.class, ControlMessage.AdvanceTime::readFrom);
    registerType(170, AdminMessage.InspectLog.class, AdminMessage.InspectLog::readFrom);
    registerType(171, AdminMessage.InspectionResult.class, AdminMessage.InspectionResult::readFrom);
    registerType(160, TenantMessage.ChangeRules.class, TenantMessage.ChangeRules::readFrom);
    registerType(161, TenantMessage.RulesChanged.class, TenantMessage.RulesChanged::readFrom);
    registerType(162, TenantMessage.FetchRules.class, TenantMessage.FetchRules::readFrom);
    registerType(163, TenantMessage.GetPrefixStatus.class, TenantMessage.GetPrefixStatus::readFrom);
    registerType(164, TenantMessage.PrefixStatus.class, TenantMessage.PrefixStatus::readFrom);
    registerType(165, TenantMessage.UsageReport.class, TenantMessage.UsageReport::readFrom);
    registerType(166, TenantMessage.UsageTotals.class, TenantMessage.UsageTotals::readFrom);
    registerType(157, SessionMessage.RulesIndex.class, SessionMessage.RulesIndex::readFrom);
    registerType(159, AdminMessage.ConfirmTime.class, AdminMessage.ConfirmTime::readFrom);
    registerType(150, AdminMessage.RemoveController.class, AdminMessage.RemoveController::readFrom);
    registerType(190, AdminMessage.SplitShard.class, AdminMessage.SplitShard::readFrom);
  }

  private static final int DELIVERY_TAG = getTag(ClientMessage.Delivery.class);
  private static final int READ_RESULT_TAG = getTag(ClientMessage.ReadResult.class);
  private static final int REPLICATE_TAG = getTag(PeerMessage.Replicate.class);

  private MessageCodec() {}

  private static <M extends Message> void registerType(
      int tag, Class<M> type, Function<ByteReader, M> decoder) {
    checkState(DECODERS.set(tag, decoder) == null, "tag=%d is registered twice", tag);
    TAGS.put(type, tag);
  }

  static Set<Class<?>> getRegisteredTypes() {
    return Collections.unmodifiableSet(TAGS.keySet());
  }

  public static void writeMessage(Message message, ByteWriter writer) {
    // A server's most frequent messages need neither a lookup nor an indirect call.
    if (message instanceof ClientMessage.Delivery delivery) {
      delivery.writeTo(writer.writeByte(DELIVERY_TAG));
    } else if (message instanceof ClientMessage.ReadResult result) {
      result.writeTo(writer.writeByte(READ_RESULT_TAG));
    } else if (message instanceof PeerMessage.Replicate replicate) {
      replicate.writeTo(writer.writeByte(REPLICATE_TAG));
    } else {
      message.writeTo(writer.writeByte(getTag(message.getClass())));
    }
  }

  private static int getTag(Class<?> type) {
    return requireNonNull(TAGS.get(type));
  }

  /** Makes {@code version} apply to the rest of the frame. A message must follow. */
  public static void selectVersion(int version, ByteWriter frame) {
    if (frame.getVersion() != version) {
      frame.writeByte(VERSION_TAG).writeByte(version).setVersion(version);
    }
  }

  /** Returns {@code version}, which was read from input, if this build can decode it. */
  public static int checkVersion(long version) {
    if (version < 1 || version > SessionMessage.PROTOCOL_VERSION) {
      throw new MalformedDataException(
          "protocolVersion=%d is not supported: expected 1 to %d"
              .formatted(version, SessionMessage.PROTOCOL_VERSION));
    }
    return (int) version;
  }

  /** Reads one message, or throws {@link MalformedDataException}. */
  public static Message readMessage(ByteReader reader) {
    int tag = reader.readByte();
    if (tag == VERSION_TAG) {
      tag = reader.setVersion(checkVersion(reader.readByte())).readByte();
    }
    Function<ByteReader, ? extends Message> decoder = DECODERS.get(tag);
    if (decoder == null) {
      throw new MalformedDataException("unknown message tag=" + tag);
    }
    return decoder.apply(reader);
  }
}
