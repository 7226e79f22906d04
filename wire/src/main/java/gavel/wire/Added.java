package gavel.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks an {@code Optional} that a record gained after a release had stored or signed it. An empty one takes no bytes, so
 * older values keep their encodings and their hashes. Any other is {@link #MARK} and then the value.
 *
 * <p>The next component must never start with that byte. A count, a position, an enum and a plain {@code Optional} never do.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Added {
    byte MARK = (byte) 255;
}
