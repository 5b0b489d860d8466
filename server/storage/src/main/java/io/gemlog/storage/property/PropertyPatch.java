package io.gemlog.storage.property;

import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.shard.LogChange;

/**
 * The effect of consecutive changes on the properties of a log.
 *
 * @param replaces whether {@code properties} are all of the log's, rather than updates
 */
record PropertyPatch(boolean replaces, LogProperties properties) {
  static final PropertyPatch NONE = new PropertyPatch(false, LogProperties.EMPTY);
  static final PropertyPatch REMOVE_ALL = new PropertyPatch(true, LogProperties.EMPTY);

  PropertyPatch addChange(LogChange change) {
    return switch (change) {
      case LogChange.Append append when replaces ->
          new PropertyPatch(true, properties.merge(append.propertyUpdates()));
      case LogChange.Append append ->
          new PropertyPatch(false, properties.addUpdates(append.propertyUpdates()));
      case LogChange.Reset reset -> new PropertyPatch(true, reset.state().properties());
      case LogChange.Trim _ -> this;
    };
  }

  LogProperties applyTo(LogProperties previous) {
    return replaces ? properties : previous.merge(properties);
  }

  /** Returns a change with this effect, whose entry numbers mean nothing. */
  LogChange toChange(LogName name) {
    return replaces
        ? new LogChange.Reset(name, LogState.NEVER_WRITTEN.withProperties(properties))
        : new LogChange.Append(name, 1, 0, EntryBatch.EMPTY, properties);
  }
}
