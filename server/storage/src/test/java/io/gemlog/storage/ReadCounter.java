package io.gemlog.storage;

import io.gemlog.runtime.Disk;
import io.gemlog.runtime.DiskFile;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the reads of a disk's files. Thread-safe. */
public final class ReadCounter {
  public final AtomicLong readCount = new AtomicLong();
  public final AtomicLong cachedReadCount = new AtomicLong();
  public final AtomicLong uncachedBytes = new AtomicLong();
  public volatile Runnable readListener = () -> {};

  public Disk wrapDisk(Disk disk) {
    return wrapTarget(Disk.class, disk);
  }

  /** Wraps a disk or a file, and the files that it opens. */
  private <T> T wrapTarget(Class<T> type, T target) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().startsWith("read")) {
            readCount.incrementAndGet();
            readListener.run();
          }
          if (method.getName().equals("read")) {
            cachedReadCount.incrementAndGet();
          }
          if (method.getName().equals("readUncached")) {
            uncachedBytes.addAndGet(((ByteBuffer) arguments[1]).remaining());
          }
          Object result;
          try {
            result = method.invoke(target, arguments);
          } catch (InvocationTargetException e) {
            throw e.getTargetException();
          }
          return result instanceof DiskFile file ? wrapTarget(DiskFile.class, file) : result;
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
