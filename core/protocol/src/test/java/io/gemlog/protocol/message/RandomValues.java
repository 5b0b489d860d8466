package io.gemlog.protocol.message;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.cluster.RecoveryPoint;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** Builds random values from record components, so that a new message needs no new test. */
final class RandomValues {
  private final Random random;

  RandomValues(Random random) {
    this.random = random;
  }

  Object createValue(Type type) throws ReflectiveOperationException {
    if (type instanceof ParameterizedType list && list.getRawType() == List.class) {
      List<Object> elements = new ArrayList<>();
      for (int count = random.nextInt(4); count > 0; count--) {
        elements.add(createValue(list.getActualTypeArguments()[0]));
      }
      return elements;
    }
    Class<?> valueClass = (Class<?>) type;
    if (valueClass == long.class || valueClass == Long.class) {
      return random.nextLong() >>> random.nextInt(1, Long.SIZE);
    } else if (valueClass == int.class || valueClass == Integer.class) {
      return random.nextInt() >>> random.nextInt(1, Integer.SIZE);
    } else if (valueClass == boolean.class) {
      return random.nextBoolean();
    } else if (valueClass == String.class) {
      return createText();
    } else if (valueClass == byte[].class) {
      byte[] bytes = new byte[random.nextInt(1 << random.nextInt(9))];
      random.nextBytes(bytes);
      return bytes;
    } else if (valueClass == LogName.class) {
      return LogName.of("log/" + createText());
    } else if (valueClass == LogProperties.class) {
      return LogProperties.of(random.nextBoolean() ? Map.of() : Map.of(createText(), createText()));
    } else if (valueClass.isEnum()) {
      return pickElement(valueClass.getEnumConstants());
    } else if (valueClass.isSealed()) {
      return createValue(pickElement(valueClass.getPermittedSubclasses()));
    } else if (valueClass.isRecord()) {
      return createRecord(valueClass);
    }
    throw new IllegalArgumentException("RandomValues has no generator for type=" + type);
  }

  private Object createRecord(Class<?> recordClass) throws ReflectiveOperationException {
    RecordComponent[] components = recordClass.getRecordComponents();
    Class<?>[] types = new Class<?>[components.length];
    Object[] values = new Object[components.length];
    for (int index = 0; index < components.length; index++) {
      RecordComponent component = components[index];
      boolean nullable = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
      types[index] = component.getType();
      if (component.getName().equals("protocolVersion")) {
        values[index] = random.nextInt(1, SessionMessage.PROTOCOL_VERSION + 1);
      } else if (component.getName().equals("paddingBytes")) {
        values[index] = random.nextInt(1 << 10);
      } else if (!nullable || random.nextBoolean()) {
        values[index] = createValue(component.getGenericType());
      }
    }
    if (recordClass == RecoveryPoint.class) {
      // In version 2, a point of epoch 0 stands for an epoch boundary, which a reader discards.
      values[0] = Math.max(1, (long) values[0]);
    }
    if (recordClass == ControllerMessage.Padding.class) {
      // Its encoding has that many bytes.
      values[0] = random.nextInt(1 << 10);
    }
    return recordClass.getDeclaredConstructor(types).newInstance(values);
  }

  private String createText() {
    return pickElement(new String[] {"a", "é", "日", "💎"}).repeat(random.nextInt(5));
  }

  private <T> T pickElement(T[] elements) {
    return elements[random.nextInt(elements.length)];
  }
}
