package gavel.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks {@link Bytes} that hold a list's encoded values, which all have one size. It is encoded exactly as that list is, so
 * its count is of values and not of bytes. Reading and writing it is one copy.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Packed {
    /** The bytes of one value. */
    int value();
}
