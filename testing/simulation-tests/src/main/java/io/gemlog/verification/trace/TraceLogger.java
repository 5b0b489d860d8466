package io.gemlog.verification.trace;

import org.jspecify.annotations.Nullable;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;

/**
 * Writes to the calling thread's {@link Trace}. Libraries log from INFO up, and are not counted.
 */
final class TraceLogger extends LegacyAbstractLogger {
  private static final long serialVersionUID = 1;

  private final String simpleName;
  private final boolean library;

  TraceLogger(String name) {
    this.name = name;
    this.simpleName = name.substring(name.lastIndexOf('.') + 1);
    this.library = !name.startsWith("io.gemlog.");
  }

  @Override
  public boolean isTraceEnabled() {
    return !library && isPrinting();
  }

  @Override
  public boolean isDebugEnabled() {
    return !library && Trace.CURRENT.isBound();
  }

  @Override
  public boolean isInfoEnabled() {
    return isDebugEnabled() || isPrinting();
  }

  @Override
  public boolean isWarnEnabled() {
    return isInfoEnabled();
  }

  @Override
  public boolean isErrorEnabled() {
    return isInfoEnabled();
  }

  @Override
  protected @Nullable String getFullyQualifiedCallerName() {
    return null;
  }

  @Override
  protected void handleNormalizedLoggingCall(
      Level level,
      @Nullable Marker marker,
      String template,
      Object @Nullable [] arguments,
      @Nullable Throwable cause) {
    Trace trace = Trace.CURRENT.get();
    if (!library && level != Level.TRACE) {
      trace.countStatement(simpleName, template);
    }
    if (trace.isPrinting()) {
      String message = MessageFormatter.basicArrayFormat(template, arguments);
      trace.printLine(simpleName, cause == null ? message : message + ": " + cause);
    }
  }

  private static boolean isPrinting() {
    return Trace.CURRENT.isBound() && Trace.CURRENT.get().isPrinting();
  }
}
