package io.gemlog.http.transport;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A large set whose elements need a periodic check. Visiting one slice at a time bounds the loop's
 * stall, and still lets the checks of a slice share system calls. Owned by the loop.
 */
public final class SlicedSet<T> {
  private final List<Set<T>> slices;
  private int nextSliceIndex;

  public SlicedSet(int sliceCount) {
    slices = Stream.<Set<T>>generate(HashSet::new).limit(sliceCount).toList();
  }

  public void addElement(T element) {
    getSlice(element).add(element);
  }

  public void removeElement(T element) {
    getSlice(element).remove(element);
  }

  /** Returns a copy of the next slice, round robin. */
  public List<T> copyNextSlice() {
    nextSliceIndex = (nextSliceIndex + 1) % slices.size();
    return List.copyOf(slices.get(nextSliceIndex));
  }

  private Set<T> getSlice(T element) {
    return slices.get(Math.floorMod(element.hashCode(), slices.size()));
  }
}
