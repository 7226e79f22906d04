package gavel.oracle.time;

import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;

/**
 * Marks a static method that {@link Rewriter} calls in place of this class's method of the same name. An instance comes as
 * the first argument. One that is named {@code constructed} gets each new instance, and returns the one to use.
 */
@Retention(RetentionPolicy.RUNTIME)
public @interface Replaces {
    Class<?> value();
}
